# A stalled file system ended a job if a rank exited meanwhile

`jobs/23`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** The job gave 1 after (1 + restarts) times `lost`, long before `stalled`.

**Cause.** The supervisor could not tell a slow commit from a missing coordinator.

**Fix.** It asks on, up to `stalled`, while a coordinator answers and has its quorum. When it does give up, the status
is 75.

**Cost.** None.

**Test.** `test_a_coordinator_whose_records_stall_is_waited_for`, in `tests/launch/test_odd_surroundings.py`.
