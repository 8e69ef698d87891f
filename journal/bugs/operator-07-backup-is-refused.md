# A backup from before a rewind was refused by its archive

`operator/07`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** Every job failed with "from another run".

**Cause.** More heeded rewinds than the run had were taken for a later history of a live run.

**Fix.** Once the run has confirmed the rank, they mean a restore. Files are taken back from the earliest cut that only one side has. An archive whose
last rewind 0.6.0 heeded does not list its cuts, and is still refused.

**Cost.** None.

**Test.** `test_a_backup_keeps_no_file_of_a_later_rewind_to_before_it` in tests/apps/test_archive_follows_the_present_history.py.
