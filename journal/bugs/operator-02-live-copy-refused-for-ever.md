# A copy of a live run could never start if a checkpoint was completed meanwhile

`operator/02`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** With the records copied first, every start was refused. With the steps first, every job raised `DataLost`,
and `rewind` gave 0 and mended nothing.

**Cause.** Records that lacked a checkpoint were mended only where machines share no folder. In the other order, no disk had
reached the checkpoint on record, and `rewind` chose that very cut.

**Fix.** Records of the same job are mended from the disks. A cut that some shard has not reached counts as lacking. A copy
goes back to the cut before at its first start. In the run's own folder that takes a `rewind`, since the missing steps might
yet be put back.

**Cost.** Records from earlier in a job that crashed, put back over its later steps, are now mended and no longer refused.
Those from before a `down`, a move of a shard or a later job still are.

**Test.** The last two of tests/runs/test_backups_of_many_moments.py.

**What failed.** The placement's `floor` was the first suspect for the second order. It was `Placer._usable`.
