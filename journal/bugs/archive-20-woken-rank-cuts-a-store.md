# A replaced archiver woke, and cut days out of a Zarr store

`archive/20`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** Days 3 to 9 of 15 were gone, with status 0.

**Cause.** It committed the length that it had read before it froze.

**Fix.** Each life reaches the folder through a pass that its successor removes: see ../fencing-files.md.

**Cost.** A folder for each rank, and a few more path components in each call. Not timed.

**Test.** `test_a_rank_that_wakes_cuts_no_day_out_of_a_store` in tests/apps/test_archive_fences_replaced_ranks.py.
