# Undoing an edit gave finished reads again, unmarked

`operator/03`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** After a rewind and a change back, a consumer without checkpoints counted four puts twice.

**Cause.** The reads made since the edit were passed to the earlier state only by the rewind, in memory. The next edit opened
that state afresh.

**Fix.** `StoredRun.succeeding` passes them, and so for both.

**Cost.** One more mark in an edited input, `unhad`.

**Test.** `test_an_edit_that_is_undone_gives_no_finished_read_again` in tests/runs/test_reads_that_an_edit_owes.py.

**What failed.** Moving the call alone would not do for other periods or lags. There the cursor stands at the input's first
read, and says nothing of what came before. Hence `unhad`.
