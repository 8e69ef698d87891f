# A `down` that came while an exit was judged failed the job

`jobs21/10`

**Found by** the whole test suite, under load: `test_a_rank_that_hangs_is_ended` failed once. It came from
[the judging of exits](../running-finished-or-missing.md), and was never released.

**How it showed.** `run` gave a bare `RunStopped`, which named no rank. It would have done so even if every rank had closed.

**Cause.** The supervisor's new question to the coordinator had no answer for a stop, as the report of an exit has.

**Fix.** After a stop, exits are judged as in 0.6.0: by the stop's record of who had closed.

**Cost.** None.

**Test.** `tests/launch/test_down_beside_a_supervisor.py::test_a_stop_while_an_exit_is_judged_lets_a_closed_rank_finish`.
