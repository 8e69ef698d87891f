# A revocation that was cut short left a frozen recorder its open file

`archive21/lead-a-revocation-cut-short`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. It was a lead from reading,
and came with the fence.

**How it showed.** In a test, a replaced life's late write reached the file.

**Cause.** A half-revoked pass was taken for a leftover, and removed before the open file had been replaced by a copy.

**Fix.** The revocation is finished.

**Cost.** None.

**Test.** `test_a_revocation_that_was_cut_short_still_takes_away_an_open_file` in
tests/apps/test_archive_fences_replaced_ranks.py.
