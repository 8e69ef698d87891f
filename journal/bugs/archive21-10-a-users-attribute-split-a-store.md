# An attribute that a user added split a Zarr store

`archive21/10`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. It came from the fix that
begins a new store for a new meaning.

**How it showed.** The input went on in `sea.2.zarr`, for an edit that nobody had made.

**Cause.** All attributes were compared.

**Fix.** Those that the archiver never writes are kept, and do not count. Adding `units`, `standard_name` or `comment`
still begins the next store, as an edit that removes them looks the same.

**Cost.** None.

**Test.** `test_a_store_keeps_the_attributes_that_a_user_adds` in tests/apps/test_archive_keeps_its_meaning.py.
