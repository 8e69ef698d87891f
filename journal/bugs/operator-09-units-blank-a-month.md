# An edit of units blanked a month

`operator/09`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** Every cell was missing, with no warning.

**Cause.** Totals of another quantity were dropped in silence.

**Fix.** They are converted. Where they cannot be, as for another source, a warning says so.

**Cost.** None.

**Test.** `test_a_month_is_converted_to_the_units_of_its_last_day` in tests/apps/test_archive_follows_the_present_history.py.
