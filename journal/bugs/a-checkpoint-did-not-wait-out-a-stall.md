# A checkpoint did not wait out a stall of the disks

`core9/02`, `core9/06`

**Found by** an independent tester (a model) of the core.

**How it showed.** All data folders stood still for longer than `lost`. A put in memory waited, but a checkpoint or a synced
put raised `NotSaved`, and blamed missing brokers. Nothing was lost, and the call could be made again.

**Cause.** Only the far holder's wait for digests told the ranks of a stall.

**Fix.** The near holder tells them too, by the same `StallNotice`, while neither disk has a write that must be on both.

**Cost.** One timer for each shard, while such a write is under way.

**Test.** `test_a_write_that_must_be_on_disk_waits_out_a_stall_too` in `tests/runs/test_shared_file_system.py`.

**A second fix.** That did not mend a run with `durability = "disk"`, as the same tester showed. The shard was moved from one stuck disk to the
next, and no holder was at work that could tell the ranks. Not to move it would delay recovery from one stuck disk. So the next holder
[first writes one block](disks7-03-stall-of-every-disk.md), as it already did for a shard in memory. That costs such a move one small write.

**A third, for `core10/02`.** Another tester (a model) stalled the whole run folder. A checkpoint also needs the coordinator's records, and still raised
`NotSaved` after `lost`. The coordinator now tells the rank of the stall once a second. Each notice renews the rank's patience only once, so a coordinator
that then dies is missed as before. With etcd there are no notices, since a stall cannot be told from a lost quorum. The tests are in
`tests/runs/test_slow_is_not_lost.py`.
