# A run that needed more than its disk was let in

`storage/01`

**Found by** an independent tester (a model) of the storage.

**How it showed.** `gridlink plan` said 200 MB for each of two brokers on one disk of 150 MB. The run was let in, filled
the disk, and every later put raised `NotSaved`.

**Cause.** The check counted `storage.memory` as room, though synced puts all go to disk. It also looked at one
component of one shard at a time, with a formula of its own.

**Fix.** `cluster/room.py` adds up `worst_disk`, the formula of `plan`, over all the copies on a machine, and the largest
once more for a failover. Memory counts only where nothing is synced or checkpointed, and instead of the disk, since a
spill writes everything. A run that an earlier job let in is only warned.

The fixed slack of up to 64 MiB for each shard is left out of the sum: with it, the script's control, which keeps 27 MB
on a disk of 150 MB, would be refused. Instead a holder takes at most a 32nd of the free space as slack.

**Cost.** Some runs that 0.4.0 let in are refused in a new folder. Each review of the coordinator passes over the shards
once more. Brokers of one machine that have a disk each are judged as if they shared the smallest.

**Test.** `tests/simulator/test_room.py`.
