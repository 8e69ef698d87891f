# A rewind took back a valid day and month of a removed input

`archive21/01`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. It came from the fix of
archive/09.

**How it showed.** 0.6.0 had archived February with a lag of one put. After a rewind to 1 March, the month and its last
day were in `rewound/`.

**Cause.** 0.6.0 did not note whether a file holds the put at its end, and the fix assumed that it does.

**Fix.** The input is looked up in the run files that the folder keeps from before its edits. No run file has a guest's input, and its files and entries
are alike for a lag of 0 and of one put. It was first thought that nothing tells the two apart. But the work folder is named by a hash of
the input and its grid. So the input is made again from what a file shows, with a lag of one put, and the hash confirms or denies it.
That was also tried on an archive of the true 0.6.0.

**Second fix.** That failed if the guest's grid could not be made again: a Zarr store on a `--region`, or a grid file with a mask.
It was a wrong guess that nothing else has a guest's input. The run's records keep the last eight guests that have left, with their inputs
and their grids' digests, and so does each state from before an edit. Those are tried first. Failing that, a store's last record is made into a
netCDF file, and gives its grid as any file does. On a regional store of the true 0.6.0, a rewind moved two days before this, and now one.

**It stayed open** if the records have forgotten the guest, and its grid file had more than the archive shows, such as a mask of its own. Then only
the hash depends on the lag, and it cannot be made without that grid. The file moves, since with a lag of 0 it would hold an abandoned value, and
a warning says that it may be valid.

**Cost.** A visit to such a folder reads the run's records. It was not timed.

**Tests.** `test_a_removed_input_that_0_6_0_wrote_loses_just_its_abandoned_days` in
tests/apps/test_archive_follows_the_present_history.py, and `test_a_guest_of_0_6_0_loses_just_its_abandoned_days` and the three after it in
tests/apps/test_archive_that_nobody_goes_on_with.py. Those of the second fix were seen to fail without it.

**Ended** by [the manifest](../the-manifest.md). The rewind is refused until `gridlink adopt --lag` gives the lag.
