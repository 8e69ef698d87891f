# The archiver crashed if its disk was full as it started

`connectors/22`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** The run failed with `No space left on device`.

**Cause.** Only `store` was retried.

**Fix.** The folders are made after the join, where the rank can tell `status` why it waits. That, the taking back of
rewound files and the last writes are all retried.

**Cost.** None.

**Test.** `tests/apps/test_archive_histories.py`, `test_a_disk_that_is_full_at_the_start_is_outwaited`.
