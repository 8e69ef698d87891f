# A rank that froze while it took files back blocked its replacement

`archive21/11`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. 0.6.0 has it too.

**How it showed.** The replacement waited in flock, and puts waited for it.

**Cause.** The lock belonged to a history, not to a life.

**Fix.** Ranks take turns by locks inside their passes, so a turn ends when the pass is revoked. **Still open** for the
files of a removed input, which a rank takes back before it has joined or has a pass. Killing the frozen process frees
the lock. No fix was tried for that. tests/known_issues/test_archives_and_viewers.py shows it.

**Cost.** None in a usual job.

**Test.** `test_one_that_freezes_as_it_takes_files_back_holds_up_no_successor` in
tests/apps/test_archive_fences_replaced_ranks.py.
