# After the upgrade, one old disk turns a guest away from its archive (partly open)

`archive43/06`

**Found by** an independent tester (a model) of the mended fixes to the archive.

**How it shows.** Machines share no folder, and a guest archived two jobs under 0.6.0. Its machine then returns with the first job's disk. The guest is refused its
archive as another run's. Nothing is moved. Under 0.6.0 it went on.

**Cause.** 0.6.0's lives name no start of the run, so one that the folder does not know may be of a history that a restore has abandoned (`clients40/07`).

**Fix.** The first archiver of this release gives each such life that its folder remembers the present start, in a note beside the signature. From then on the run's
records decide, as for any other life. Before, a disk of that age turned the guest away however long after the upgrade it came back.

**Still open** if the old disk comes before any archiver of this release has run there. No sound fix is possible then. Restore all machines to the first job, run the second again with
other values and another `--out`, and bring back the same old disk: the records, the folder and the archive are as here, but the days are abandoned. Counting the records' past guests
fails for that reason. So the guest is still refused, but is now told both remedies. If the run has not gone back, it goes on with the same archive once one file is deleted.

**Cost.** Where machines share no folder, an archiver's rank reads the folder's note of each earlier life as it starts.

**Tests.** tests/launch/test_archives_of_0_6_0_apart.py, which strips this release's notes down to 0.6.0's. All three were seen to fail without the fix, the second only by its words.
The expected failure is in tests/known_issues/test_old_disks_after_the_upgrade.py.
