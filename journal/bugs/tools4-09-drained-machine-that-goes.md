# A drained machine that was switched off held the run for a quarter of an hour

`tools4/09`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A `--share` machine with ranks was drained and then lost power. When its component restarted, the
others waited for its rank as one that was being restarted, for `timeouts.stalled`.

**Cause.** A supervisor counts as lost when its broker is, and a drained machine has no broker. So it never did.

**Fix.** Each supervisor announces the relaunch of its own ranks. A drained machine's rank counts as being restarted
only once its own has. A spare still does not take such a machine over.

**Cost.** None. A new coordinator forgets the unanswered restarts, and so waits until the next one, or for `stalled`.

**What failed.** Reading the answer from the numbers of the ranks' lives: a second restart raises them too.

**Test.** `tests/launch/test_drained_machines.py`. With the limit on a supervisor's silence taken out of `is_restarting`,
`test_the_run_fails_if_it_is_switched_off` fails: the other machines are still waiting after two minutes.
