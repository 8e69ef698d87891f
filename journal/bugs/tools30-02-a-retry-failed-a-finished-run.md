# A command that retried its model failed a finished run

`tools30/02`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `python ocean.py || python ocean.py` made every step, and `run` gave 1 for the first try's exception.
It came from the fix of `jobs21/03`.

**Cause.** The first try's note outlived the second.

**Fix.** The last status in a note counts.

**Cost.** None.

**Test.** `test_a_rank_that_chose_to_stop_is_not_restarted`, in `tests/launch/test_hidden_exits.py`.
