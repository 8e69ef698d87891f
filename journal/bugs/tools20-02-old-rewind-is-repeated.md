# A refreshed backup repeated an old rewind

`tools20/02`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** 35 good days moved to `rewound/`.

**Cause.** The oldest entry said which rewinds were heeded, and `rsync -a` keeps old entries.

**Fix.** A file lists the heeded cuts. Without it, the run's latest entry tells.

**Cost.** None.

**Test.** `test_entries_that_a_refreshed_backup_kept_repeat_no_rewind` in tests/apps/test_archive_follows_the_present_history.py.
