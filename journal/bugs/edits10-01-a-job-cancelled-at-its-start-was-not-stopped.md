# A Slurm job that was cancelled at its start was not stopped

`edits10/01`

**Found by** an independent tester (a model) of the fixes to edits and jobs.

**How it showed.** A later job got SIGTERM while its brokers started. It made no `down`, so the next job's edit was refused.

**Cause.** The fix of `tools9/04`. A supervisor takes the file `resumed` for a later job's, and removed its own only after the start.

**Fix.** A Slurm job removes it at once, while it still has the folder's turn.

**Cost.** None.

**Test.** `test_a_later_job_that_is_cancelled_as_its_brokers_start_ends_with_down` in `tests/launch/test_slurm.py`.
