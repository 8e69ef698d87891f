# A shard kept returning to its ranks' full disk

`leads/07`

**Found by** an independent tester (a model), following earlier leads.

**How it showed.** It went back every 2 s, and the puts stopped each time.

**Cause.** Erasing the shard cleared the disk's error.

**Fix.** The error outlasts the shard: for 3 s, doubling to 24 s, and after `ENOSPC` until the disk has room for it.

**Cost.** A mended disk may wait 24 s for its shard.

**Test.** `tests/simulator/test_failing_disks.py`.
