# After a restore, a month vanished if one rank's cells were unchanged

`archive/17`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** January moved to `rewound/`, and never came again.

**Cause.** Only the band that differed took its totals back.

**Fix.** Every band goes back, as in archive/07.

**Cost.** None.

**Test.** `test_a_month_comes_again_if_only_one_ranks_cells_differ` in tests/apps/test_archive_follows_the_present_history.py.
