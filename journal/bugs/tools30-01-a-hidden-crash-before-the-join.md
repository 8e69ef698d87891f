# A crash before the join, behind a pipe, counted as a finish

`tools30/01`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two restarted models could not read their restart files. `run` gave 0 half way through the run.

**Cause.** A launched rank need not join, and one that has not leaves no note of its status.

**Fix.** A rank that has joined before, and has steps left in every stream, must join again if its command has a pipe or
it is a model with checkpoints. Behind a pipe, so must each rank of a new component. This needs nothing of the program,
so it also catches one that is not found.

That first fix missed a script that hides the status, since a script may also leave its rank to start in the background, and a restart
would then run it twice. Now such a rank is only awaited. If it has still not joined when the last task has ended, the job fails, with no
restart. A producer that was cut short in this job has steps left, even in a run with no end.

A command that is only a Python program is believed, since its 0 is its own. So was a rank that had never joined, beside others of
its component that had, [which was wrong](jobs41-a-rank-that-never-joined-beside-its-siblings.md).

**Cost.** Such a command that skips its work on purpose needs `|| true`. A job with an awaited rank asks the coordinator once more.

**Test.** In `tests/launch/test_hidden_exits.py`: `test_a_hidden_crash_before_a_later_join_is_restarted` and the seven after it. Those that
expect a failed job were seen to fail without the fix.
