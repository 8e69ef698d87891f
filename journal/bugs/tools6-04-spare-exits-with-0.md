# A spare exited with 0 whatever became of the run

`tools6/04`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** An unused spare gave 0 after an early `down`. If the seeds were frozen for `lost`, it left a run that then went on.

**Cause.** `stand_by` took every `RunStopped` and every timeout for the end.

**Fix.** A spare keeps a request waiting with the coordinator, which says whether the run has finished once it stops. Only that gives 0.
It waits for as long as any seed's port is open. Its polls would not do, since the seeds may leave between two.

**Cost.** One more connection for each spare, and two new messages.

**Test.** `tests/launch/test_hearing_of_the_end.py`.

**Two leads that gave no false status.** After `scancel`, Slurm signals brokers and ranks at once, so a call made then can fail. In one
try, the next job resumed from the checkpoints. A drained node that Slurm reported lost was replaced by a spare. Under `--share` it is not,
and the run fails with 1, as the manual says.
