# A finished archiver kept an abandoned history

`history/07`

**Found by** an independent tester (a model) who checked clients' records under faults.

**How it showed.** The archiver had `detach_on_close`, and finished. The producer then crashed before its last
checkpoint. After the rewind the archiver's `StepReleased` was excused, and the job gave 0.

**Cause.** Its detach was final, though its last reads lay after the cut.

**Fix.** By [the rule for runs that rewind by themselves](../nothing-after-the-cut-is-final.md), the rewind undoes the
detach, and it reads the new history.

**Cost.** Its steps for the last cut are kept until the next.

**Test.** `test_a_finished_reader_reads_the_new_history`, in `tests/runs/test_nothing_after_the_cut_is_final.py`.
