# An edit of `ranks` barred the recount of days that 0.6.0 wrote

`archive21/07`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. It came with the recount,
which 0.6.0 lacks.

**How it showed.** With damaged totals, the month had no mean, and a warning said so.

**Cause.** Every edit sets an input's `original`, which was taken for an edit of its fields.

**Fix.** The fields are compared with those before each edit, if the folder still keeps all those run files. Comparing
with `original` alone would miss an edit that was undone.

**Cost.** None.

**Test.** `test_days_that_0_6_0_wrote_are_counted_anew_after_an_edit_of_something_else` in
tests/apps/test_archive_follows_the_present_history.py.
