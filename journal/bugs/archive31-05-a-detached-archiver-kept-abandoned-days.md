# A detached archiver kept abandoned days

`archive31/05`

**Found by** an independent tester (a model) of the fixes to archives and recordings. The fix of archive/09 missed it.

**How it showed.** Four days stayed after a rewind and a job.

**Cause.** Every archiver of the run file was taken to go on.

**Fix.** Not one that the stopped run's last status lists as detached.

**Cost.** None.

**Test.** `test_and_those_of_a_detached_archiver` in tests/apps/test_archive_that_nobody_goes_on_with.py.
