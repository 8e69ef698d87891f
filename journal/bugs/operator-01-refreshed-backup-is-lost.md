# A backup that was refreshed after an edit could not be restored

`operator/01`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** Every job raised `DataLost`, though all files of the last job were there.

**Cause.** An edit empties the disks, so file numbers began again at 1. The backup still had older files with higher numbers.

**Fix.** A shard that comes to a disk numbers its files from its generation times 10^9. That also covers a shard that leaves
and returns in a later job. A leftover `handover/` or carryover of an earlier edit is recognised, and removed.

**Cost.** Longer file names. A backup that was refreshed over an edit by 0.6.0 is not mended.

**Test.** `test_one_that_was_refreshed_over_edits_goes_on` in tests/runs/test_backups_of_many_moments.py.
