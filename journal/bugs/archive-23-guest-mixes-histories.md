# After a restore, a guest's archive kept abandoned days

`archive/23`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** A month's mean was 349.6 K where every value was 280.

**Cause.** A guest went back only to its own first read.

**Fix.** A guest notes how far it has come, in the archive and in the run's folder. What the folder does not remember is taken back. If 0.6.0 wrote
the abandoned days, and some lie past the guest's first read, the folder is refused.

**Cost.** Two small synced files for each read of a guest. Not timed.

**Test.** `test_a_guest_that_attaches_late_to_a_backup_keeps_no_abandoned_day` in tests/apps/test_archive_follows_the_present_history.py.
