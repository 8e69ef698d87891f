# Commands for a backup acted on an original that was moved and renamed

`jobs31/06`

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** As `tools30/04`.

**Cause.** The search finds a rename or a move, but not both.

**Fix.** A folder with another name and inode on the same file system speaks for no run until it is started, wherever
its original is.

**Cost.** None.

**Test.** `test_commands_for_a_backup_leave_its_renamed_original_alone`, in
`tests/launch/test_folders_name_their_run.py`.
