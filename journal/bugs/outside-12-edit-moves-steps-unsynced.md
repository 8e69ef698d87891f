# An edit and a power cut emptied both copies of a cut

`outside/12`

**Found by** an independent tester (a model) of the guards, and of what is assumed of other software.

**How it showed.** With `data` linked to another file system, every file in `before-edit-0/data/` was empty after a power
cut, and `rewind` said "damaged".

**Cause.** `shutil.move` copies and unlinks. The removal was synced, and the copy was not.

**Fix.** The copy and its folder are synced before the original goes. So now are a map that `gridlink weights` writes, and
the records that a recording moves to `rewound/`.

**Cost.** Two syncs for each file, in an edit across file systems. It was not timed.

**Test.** `test_steps_are_durable_on_another_file_system_before_they_leave_their_own` in
tests/runs/test_edits_and_the_users_files.py. The tester's script, which shuts a real file system down, holds too.
