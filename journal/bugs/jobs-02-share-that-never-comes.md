# A `--share` job without one of its machines never ended

`jobs/02`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** If nobody waited for that machine's ranks, the other commands idled for ever.

**Cause.** An absent rank counted as one at work.

**Fix.** The coordinator says whether any machine that answers is still at work, and which shares have not come. One
that has ranks counts as lost, and the job ends with 75 after `lost`.

**Cost.** None.

**Test.** `test_a_machine_that_never_comes_ends_each_job_and_then_the_chain`, in
`tests/launch/test_every_shared_job_ends.py`.

**What failed.** The test first used a new run, which waits `stalled` for every machine on purpose.
