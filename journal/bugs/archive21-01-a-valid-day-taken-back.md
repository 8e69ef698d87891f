# A rewind took back a valid day and month of a removed input

`archive21/01`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. It came from the fix of
archive/09.

**How it showed.** 0.6.0 had archived February with a lag of one put. After a rewind to 1 March, the month and its last
day were in `rewound/`.

**Cause.** 0.6.0 did not note whether a file holds the put at its end, and the fix assumed that it does.

**Fix.** The input is looked up in the run files that the folder keeps from before its edits. **Still open:** no run
file has a guest's input, so a file of a guest of 0.6.0 that ends at the cut moves too. Its files and entries are alike
for a lag of 0 and of one put, and with the first, keeping the file would keep an abandoned value.
tests/known_issues/test_archives_and_viewers.py shows it.

**Cost.** None.

**Test.** `test_a_removed_input_that_0_6_0_wrote_loses_just_its_abandoned_days` in
tests/apps/test_archive_follows_the_present_history.py.
