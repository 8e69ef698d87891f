# A live copy never started if a checkpoint that was no cut fell between its steps and its records

`edits21/03`

**Found by** an independent tester (a model) of the fixes to edits and backups.

**How it showed.** With checkpoint periods of 12 and 24, every start raised `DataLost`, as in 0.6.0.

**Cause.** The fix of `operator/02` looked for cuts that the steps did not reach. The coordinator demands every
checkpoint on record.

**Fix.** Any such checkpoint takes the copy back to a cut. If there is none to go to, as when a producer takes no
checkpoints, the records forget that checkpoint, provided that no disk has heard of it.

**Cost.** The first start of such a copy reads the shards' logs once or twice more.

**Test.** The first two of tests/runs/test_slow_copies_of_a_live_run.py.
