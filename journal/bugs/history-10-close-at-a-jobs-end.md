# A close at the end of a `--for` job counted as early

`history/10`

**Found by** an independent tester (a model) of clients' recorded histories.

**How it showed.** Another rank's crash then ended the chain with 1, since a reader could not restart.

**Cause.** `FalseEnds` went by the run file's end.

**Fix.** It goes by the job's.

**Cost.** None.

**Test.** `test_a_close_at_the_end_of_a_job_misleads_nobody`, in `tests/launch/test_what_counts_as_finished.py`.
