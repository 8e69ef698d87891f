# An edit of a period dropped the totals of earlier cuts

`archive/11`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** After a rewind, the month had no mean.

**Cause.** Cuts were mapped to reads that never precede the edit.

**Fix.** After such an edit, the totals on both sides of each cut are kept.

**Cost.** Up to one more copy for each cut.

**Test.** `test_the_totals_of_a_cut_outlast_an_edit_of_the_period` in tests/apps/test_archive_follows_the_present_history.py.
