# After a rewind, an added archiver refused its own files

`operator/08`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** Every job failed.

**Cause.** The input was new again, so its series had another name.

**Fix.** The old series is taken back as a removed input's is (archive/09), which leaves nothing to refuse.

**Cost.** None.

**Test.** `test_an_archiver_that_was_added_and_edited_outlives_a_rewind_to_before_it` in tests/apps/test_archive_follows_the_present_history.py.
