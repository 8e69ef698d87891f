# Archiver ranks took each other's old close for the end

`archive/12`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** Both exited with 0, and wrote nothing.

**Cause.** A closed rank counted as one whose stream had ended at this read.

**Fix.** A close ends the wait only if a producer's rank has ended before that read, or the archiver is detached. Otherwise the rank is awaited as if
absent, for `stalled`.

**Cost.** None.

**Test.** `test_a_close_from_before_the_producer_went_on_ends_no_other_rank` in tests/apps/test_archive_fences_replaced_ranks.py.
