# A store without `.zmetadata` was written over

`public/01`

**Found by** an independent tester (a model) of inputs made from public bug reports.

**How it showed.** Six days became two, with status 0.

**Cause.** A missing summary was taken for an empty store.

**Fix.** The metadata is then read from the arrays' own files. A store that has chunks and no metadata at all is left alone, and the next one is
begun.

**Cost.** None.

**Test.** `test_a_store_that_lacks_metadata_is_not_written_over` in tests/apps/test_archive_keeps_its_meaning.py.
