# `down` gave up on a shard that had just moved to a stuck disk

`down-on-a-stuck-disk`

**Found by** the chaos run, once, at a load near 100.

**How it showed.** `down` raised `NotSaved`, with one copy of a shard, though other brokers had room.

**Cause.** A stop waited 15 s in all for shards to get two sound holders. A disk counts as stuck 10 s after a write begins, and a
shard is first asked to write once its epoch is active. So a copy that took over 5 s used up the time for the next move. Holding
back one snapshot for 8 s in the simulator gave the same error. The first run's logs are gone, so this is a cause that fits it.

**Fix.** Each shard's wait begins anew when it gets an epoch, and when that becomes active, for up to four epochs.

**Cost.** A `down` during which a shard keeps moving can wait longer before it stops.

**Test.** `tests/simulator/test_down_beside_a_stuck_disk.py`. Only its case with a stuck source failed before.
