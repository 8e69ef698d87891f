# After an edit of units, the advised new folder failed too

`archive/03`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** The open mean began the new store in the old units, and the next read was refused.

**Cause.** The only remedy for another meaning was another folder, between jobs, but the meaning changes in mid-job.

**Fix.** A store compares every label of its fields, its levels and its areas with each new record's. If any differs, the input goes on in the next
store, `sea.2.zarr`.

**Cost.** Whoever reads `sea.zarr` must know of the second store. A warning names it.

**Test.** `test_another_meaning_begins_the_next_store_which_a_rewind_takes_back` in tests/apps/test_archive_keeps_its_meaning.py.
