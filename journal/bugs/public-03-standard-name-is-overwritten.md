# An edit of `from` renamed earlier records

`public/03`

**Found by** an independent tester (a model) of inputs made from public bug reports.

**How it showed.** An upward flux was labelled downward.

**Cause.** The store did not compare standard names.

**Fix.** A store compares every label of its fields, its levels and its areas with each new record's. If any differs, the input goes on in the next
store, `sea.2.zarr`.

**Cost.** Whoever reads `sea.zarr` must know of the second store. A warning names it.

**Test.** `test_another_meaning_begins_the_next_store_which_a_rewind_takes_back` in tests/apps/test_archive_keeps_its_meaning.py.
