# Half-written chunks took the room that was freed

`archive/18`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** 2.2 MB went to hidden files, and no day was stored.

**Cause.** `write_whole` kept its draft when a write failed, and the write is repeated twice a second.

**Fix.** It removes the draft. A store's first record of a job also removes drafts of chunks that were left earlier.

**Cost.** None.

**Test.** `test_a_write_that_fails_leaves_no_draft` in tests/apps/test_archive_keeps_its_meaning.py.
