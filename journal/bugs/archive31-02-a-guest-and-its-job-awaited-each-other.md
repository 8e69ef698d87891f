# A guest archiver and the job that started it awaited each other

`archive31/02`

**Found by** an independent tester (a model) of the fixes to archives and recordings. It came from the fix of cuts21/07.

**How it showed.** A command that waited for its guest never ended, if `run.end` was no cut.

**Cause.** The guest stayed for the job's end.

**Fix.** A guest that a job's command has started does not stay.

**Cost.** If that job then rewinds, the guest's abandoned days are taken back, but not written anew.

**Test.** `test_a_guest_does_not_await_the_end_of_a_job_that_waits_for_it` in
tests/apps/test_archive_that_nobody_goes_on_with.py.
