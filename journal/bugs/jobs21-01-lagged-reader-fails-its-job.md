# A lagged reader that simply ended failed its job

`jobs21/01`

**Found by** an independent tester (a model) of supervised jobs and Slurm. It came from the fix of `jobs/14`.

**How it showed.** The reader made every read before `run.end`, and did not close. It was restarted, and the job gave 1.

**Cause.** With a lag, reads exist past `run.end`, and counted as left.

**Fix.** Only reads before the end count.

**Cost.** None.

**Test.** `test_a_lagged_reader_need_not_read_past_the_end`, in `tests/launch/test_closes_and_crashes.py`.
