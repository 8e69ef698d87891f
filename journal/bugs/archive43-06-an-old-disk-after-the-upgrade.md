# After the upgrade, one old disk turns a guest away from its archive (open)

`archive43/06`

**Found by** an independent tester (a model) of the mended fixes to the archive.

**How it shows.** Machines share no folder, and a guest archived two jobs under 0.6.0. Its machine then returns with the first job's disk. The guest is refused its
archive as another run's. Nothing is moved. Under 0.6.0 it went on.

**Cause.** 0.6.0's lives name no start of the run, so one that the folder does not know may be of a history that a restore has abandoned (`clients40/07`).

**Not tried.** It was found after the last change of the source.

**Test.** `tests/known_issues/test_old_disks_after_the_upgrade.py`, which strips this release's notes down to 0.6.0's. It passes without the old disk.
