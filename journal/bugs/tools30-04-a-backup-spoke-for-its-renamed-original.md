# Commands for a backup acted on its renamed original

`tools30/04`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `detach` and `down` with a backup's folder detached the live run's archiver, and stopped it.

**Cause.** A start searches for a renamed original, but a greeting looked only at its old path.

**Fix.** `RunFolder.run_id` searches too, if the folder has another inode than at its last start.

**Cost.** A listing of two folders for each command on a copy.

**Test.** `test_commands_for_a_backup_leave_its_renamed_original_alone`, in
`tests/launch/test_folders_name_their_run.py`.
