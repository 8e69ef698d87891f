# A kill behind a pipe, after the last put, counted as a finish

`tools30/07`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A model was killed as it wrote its last restart file. The job gave 0 without that checkpoint, or
ended its chain with 1.

**Cause.** A rank that has made every step need not close.

**Fix.** A rank [notes its join](../running-finished-or-missing.md#a-ranks-own-status) in runs with an end too, so a
kill shows.

**Cost.** Each rank creates and removes one small file in a job, unless its command is only a Python program.

**Test.** `test_a_kill_before_the_last_checkpoint_is_restarted`, in `tests/launch/test_hidden_exits.py`.
