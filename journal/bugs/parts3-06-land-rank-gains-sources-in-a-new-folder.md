# Days were lost if a land rank gained sources in the job that had another `--out`

`parts3/06`

**Found by** an independent tester (a model) of the fixes to the archiver, recordings and stand-ins.

**How it showed.** The days by which that rank had been ahead were in neither folder, and the job failed with `DataLost`.

**Cause.** It had left its cells of those days to another rank. Only the old folder said how far that rank had written them.

**Fix.** A rank that is new to a folder takes that time over from the earlier ones, and catches up from there.

**Cost.** It lists the earlier folders' writers once.

**Test.** `tests/apps/test_archive_changes_folder.py`.
