# `down` on an old folder stopped another run

`jobs/01`

**Found by** an independent tester (a model) of jobs.

**How it showed.** The new run had the same token and seeds. `down` stopped it, and `detach` dropped its steps.

**Cause.** Where machines share no folder, commands greeted with no identity, which matches any.

**Fix.** They greet with that of the run which their folder has served. A broker that has yet to learn its own takes any
greeting, so a stop, detach, drain or rewind also names the run to the coordinator.

**Cost.** Two small files are read at each dial, until a rank has joined.

**Test.** `test_commands_for_an_old_folder_leave_the_run_at_its_addresses_alone`, in
tests/launch/test_folders_name_their_run.py.

**K56,** the rare status 1 after `drain --lost`, has the same marks, and all tests shared one token. Each now has its
own. That this was its cause is inferred, and was not shown.
