# A restored backup left a guest's valid days in `rewound/`

`archive31/01`

**Found by** an independent tester (a model) of the fixes to archives and recordings. It came from the fix of archive/09.

**How it showed.** After a backup, a rewind and a restore, six of seven days were missing.

**Cause.** A job's end visited the archives only if the run had a rewind, and the restored one had none.

**Fix.** It visits them always.

**Cost.** `run` and `rewind` load the archiver's modules at their end, if there is an archive. It was not timed.

**Test.** `test_a_guests_days_return_with_the_next_job_of_a_backup_that_was_never_rewound` in
tests/apps/test_archive_that_nobody_goes_on_with.py.
