# A full disk kept its copy, and then blocked a failover

`storage/06`

**Found by** an independent tester (a model) of storage.

**How it showed.** The far holder's disk was full when the near one crashed. No epoch became active while it stayed
full.

**Cause.** Only a failed write made a broker unfit. And a source was not ready until it had written a snapshot, so it
could not pass the shard on.

**Fix.** Copies leave a disk with under 1 MiB free, as they leave a slow machine. A source whose disk is full or stuck
says that it is ready without the write. The coordinator accepts that only if the shard can leave it straight away. No
synced put or checkpoint is answered before the write. A full disk is not simply unfit, since a run in memory must go
on when a shared file system fills.

**Cost.** For one move, the checkpoints are on one disk.

**Test.** `tests/simulator/test_failing_disks.py`.
