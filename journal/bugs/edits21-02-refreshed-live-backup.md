# A live copy into an earlier backup was refused at every start

`edits21/02`

**Found by** an independent tester (a model) of the fixes to edits and backups.

**How it showed.** The backup had kept the `stopped` file from between two jobs. The start then said that the records
were older than the steps.

**Cause.** The fix of `operator/02` took that file as proof that the copy was of a stopped run.

**Fix.** The records must say so too.

**Cost.** The first start of a stopped run's copy reads its records once more.

**Test.** `test_a_stopped_file_does_not_hide_that_the_run_was_live` in tests/runs/test_slow_copies_of_a_live_run.py.

**What failed.** The fresh records after an edit do not say so either, and the empty mending of those changed the store's bytes.
Five tests that a refused edit changes no file caught it. Nothing is now written unless something was mended.
