# A get that waited for a sync starved on a full or slow disk

`core2/04`, `core2/08`

**Found by** an independent tester (a model) of the fixes to the core.

**How it showed.** With a full disk, a get of a saved step raised `PeerLost`. With syncs of 0.15 s, `get(timeout=0)`
never returned.

**Cause.** The fix of `record/16` made every get of a synced run wait for both disks, even one that changed no cursor.

**Fix.** A get that is made again relies on the sync of the first. While the near holder's disk fails, reads are
answered without a sync, since only reading makes room.

**Cost.** If the power fails while a disk is full, reads made since it filled may be offered again. None is skipped.

**Test.** `tests/simulator/test_reads_on_full_disks.py`.
