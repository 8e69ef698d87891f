# A crash before the join, behind a pipe, counted as a finish

`tools30/01`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two restarted models could not read their restart files. `run` gave 0 half way through the run.

**Cause.** A launched rank need not join, and one that has not leaves no note of its status.

**Fix.** A rank that has joined before, and has steps left in every stream, must join again if its command has a pipe or
it is a model with checkpoints. Behind a pipe, so must some rank of a new component. This needs nothing of the program,
so it also catches one that is not found. It misses a first start that fails inside a script which hides the status, and
a later start of a producer in a run with no end. Those look like ranks with nothing to do.

**Cost.** Such a command that skips its work on purpose needs `|| true`.

**Test.** `test_a_hidden_crash_before_a_later_join_is_restarted` and the two after it, in
`tests/launch/test_hidden_exits.py`. `tests/known_issues/test_crashes_before_a_join.py` has the rest.
