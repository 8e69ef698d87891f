# An edit made the saved fields readable by all

`outside/11`

**Found by** an independent tester (a model) of the guards, and of what is assumed of other software.

**How it showed.** Under umask 022, another user read them from `before-edit-0/data/`.

**Cause.** The steps moved out of the private data folders, into folders that followed the umask.

**Fix.** `before-edit-N/` is made private. Those that exist are closed at the next start.

**Cost.** None.

**Test.** `test_the_steps_from_before_an_edit_stay_private` in tests/runs/test_edits_and_the_users_files.py.

**What failed.** Closing old folders in `prune` was not enough, since a run that has not moved since its edit never gets
there.
