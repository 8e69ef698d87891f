# A host that had lost its data was taken for a renamed one

`voters21/04`

**Found by** an independent tester (a model) of the fixes to the voters.

**How it showed.** Four hosts shared `--dir`, and one data folder was lost between jobs. That host was refused, and told to
take the name of another, which was just starting.

**Cause.** Any host without a data folder counted as renamed. It came from the fix of `voters/07`.

**Fix.** A host whose card is in the folder is not new.

**Cost.** None known.

**Test.** `test_a_host_that_the_folder_knows_may_come_without_its_data`, in tests/cluster/test_choosing_voters.py.
