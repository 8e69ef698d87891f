# Half-written chunks used up a quota of files

`outside/16`

**Found by** an independent tester (a model) of guards and outside software.

**How it showed.** The run still waited after 500 MB were added.

**Cause.** `write_whole` kept its draft when a write failed, and the write is repeated twice a second.

**Fix.** It removes the draft. A store's first record of a job also removes drafts of chunks that were left earlier.

**Cost.** None.

**Test.** `test_a_write_that_fails_leaves_no_draft` in tests/apps/test_archive_keeps_its_meaning.py.
