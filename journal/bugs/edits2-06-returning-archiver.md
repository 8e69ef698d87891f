# An archiver that was put back failed on its old drafts

`edits2/06`

**Found by** an independent tester (a model) of the fixes to edits and the archiver.

**How it showed.** It was left out for one job. Each later job then failed with `DataLost`, once for each half-written
day.

**Cause.** Drafts from before the input's first read counted as owed.

**Fix.** They are left out with a warning, like the rest of the gap.

**Cost.** None.

**Test.** tests/apps/test_what_an_edit_inherits.py, `test_an_archiver_that_returns_passes_over_the_drafts_it_left`.
