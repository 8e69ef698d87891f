# A reader that had detached and computed on was dropped from its chain

`cuts21/08`

**Found by** an independent tester (a model) of the fixes to cuts and rewinds.

**How it showed.** It was slow to start in job 2, and a cut and a rewind came first. No job started it again, and the
last gave 0. No release had this.

**Cause.** Its exit at job 1's end was taken for leaving.

**Fix.** Only an exit short of a checkpoint that was due counts.

**Cost.** None.

**Test.** `test_a_detached_reader_that_computes_to_its_jobs_end_has_not_left`, in
`tests/runs/test_nothing_after_the_cut_is_final.py`.
