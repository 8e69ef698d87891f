# A rank under `timeout` got no signal, and outlived `run`

`launch/07`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** `run` exited with 143, and both ranks went on computing.

**Cause.** Only the shell's process group was signalled, and `timeout` makes its own.

**Fix.** `Strays` lists a task's descendants outside its group before any signal. Each gets SIGTERM when no parent is
left to pass it on, so that MPI's ranks get only one, and SIGKILL after the 10 s.

**Cost.** One scan of the machine's processes when tasks are ended.

**Test.** `test_a_rank_under_timeout_gets_sigterm_and_is_not_left_behind` in `tests/launch/test_run_needs_evidence.py`.

**A second fix.** If someone else killed only the shell, such a child was an orphan before the supervisor looked. Each start
of a task now has a random `GRIDLINK_START`. When it crashes or is ended, the processes of the supervisor's session that
have inherited that are killed. It costs one more scan. A subreaper would get the orphans, but not learn whose they were.
See `tests/launch/test_orphans_of_a_task.py`.
