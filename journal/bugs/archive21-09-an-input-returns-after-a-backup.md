# An input that returned after a restored backup averaged abandoned days

`archive21/09`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. 0.6.0 has it too.

**How it showed.** It was left out for one job. February was 28.04, where 42.32 or no mean was right.

**Cause.** That of archive21/03.

**Fix.** That of archive21/03. 0.6.0 did not note a life's reads. If such a life was abandoned, a returning input takes back all from the time of
the edit that removed it. If that run file is no longer kept, the folder is refused, and so it is for a guest, which may begin anywhere.

**It stayed open** if 0.6.0 made a trial from an older backup, and the run then returns to a newer one. The signatures are the same as after
a plain restore, which must keep those days. Only the files' dates differ, and copying or compressing an archive changes those.

**Cost.** See archive21/03. A guest needs a new `--out` if 0.6.0 wrote its outside folder across a restored backup.

**Tests.** `test_an_input_that_returns_after_a_backup_keeps_no_abandoned_day` in
tests/apps/test_archive_follows_the_present_history.py, and the last in
tests/apps/test_archive_that_nobody_goes_on_with.py.

**Ended** by [the manifest](../the-manifest.md). The files' modification times tell which of them the trial wrote.
