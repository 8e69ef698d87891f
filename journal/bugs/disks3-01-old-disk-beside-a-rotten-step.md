# An old disk beside a log with one rotten step passed for the whole shard

`disks3/01`

**Found by** an independent tester (a model) of the fixes to disks.

**How it showed.** After a power cut of a synced run, one disk was an old copy, and the other's log had one flipped bit or was
cut short. The shard went on from the older state with no error, and took other values for steps that had been read.

**Cause.** [Marks](copies2-04-old-disk-beside-an-unreadable-one.md) counted only where a log was missing, on the belief that two
logs need none. But a log that opens can still turn out damaged, or lack its end.

**Fix.** Every holder hands in its mark, and the records' mark always counts. No copy that is behind one is preferred, or taken
without `DataLost`. So a newer log with a rotten step now beats an old copy, and only that step is lost.

**Backups.** `cp -a` of a running run may read the marks later than the logs, which gives the very bytes of a log that was cut
short. [No rule can tell the two apart](core5-02-backup-told-by-a-guess.md).

**Cost.** At a start after a crash or `down`, up to two more writes to the records for each synced shard.

**Test.** `tests/runs/test_old_disk_beside_a_bad_one.py`, from `test_beside_a_rotten_step_only_that_step_is_lost` on.

**Changed tests.** `test_a_join_that_a_power_cut_undid_leaves_its_carryover` takes a write off both disks after both have synced
it, which now rightly shows as a loss. It takes that write's marks away too, and asserts what it did. The expected failure
of `copies2/04` now makes the old disk's mark old as well, since that mark alone would give it away.
