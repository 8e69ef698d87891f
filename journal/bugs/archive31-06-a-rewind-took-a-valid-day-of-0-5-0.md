# A rewind took a valid day out of an archive of 0.5.0

`archive31/06`

**Found by** an independent tester (a model) of the fixes to archives and recordings. It came from the fix of archive/09.

**How it showed.** The next job warned of a gap, and gave 0.

**Cause.** That release's archiver left no sign, so its input passed for a removed one, of unknown lag.

**Fix.** In a folder with no signs, every component that only reads counts as an archiver. The present run file is asked for a lag too.

**Cost.** None.

**Test.** `test_a_rewind_leaves_a_present_input_of_0_5_0_to_its_archiver` in
tests/apps/test_archive_that_nobody_goes_on_with.py.
