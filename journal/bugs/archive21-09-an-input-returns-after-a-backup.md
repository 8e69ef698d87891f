# An input that returned after a restored backup averaged abandoned days

`archive21/09`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. 0.6.0 has it too.

**How it showed.** It was left out for one job. February was 28.04, where 42.32 or no mean was right.

**Cause.** That of archive21/03.

**Fix.** That of archive21/03. **Still open** if 0.6.0 wrote the abandoned days, since it did not note a life's reads.
No fix was tried for that. tests/known_issues/test_archives_and_viewers.py shows it.

**Cost.** See archive21/03.

**Test.** `test_an_input_that_returns_after_a_backup_keeps_no_abandoned_day` in
tests/apps/test_archive_follows_the_present_history.py.
