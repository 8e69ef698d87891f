# The orphan of a task that finished outlived the run

`disks3/03`

**Found by** an independent tester (a model) of the fixes to disks and launchers.

**How it showed.** A command began a helper under `timeout`, in the background, and exited with 0. The helper outlived `run`.

**Cause.** [Orphans](launch-07-timeout-hid-its-rank.md) were looked for only after a crash, or when a task was ended.

**Fix.** They are after every exit, just as the task's own process group is killed.

**Cost.** One scan of the machine's processes in each tick in which a task exits.

**Test.** `test_so_does_one_whose_shell_exits_with_0` in `tests/launch/test_orphans_of_a_task.py`.
