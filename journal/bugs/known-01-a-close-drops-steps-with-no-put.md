# A close dropped unread steps, though no put followed it

`known/01`, `experiments/03`, `core1/04`

**Found by** the independent testers (models) of the known faults, of experiments and of the core.

**How it showed.** A consumer that closed more than `max_behind` behind lost all its unread steps. That came of a
lowered `max_behind`, an interrupted get, or SIGTERM during a merged get.

**Cause.** `FlowControl` took any saved put past the rank's limit to have ended its subscription.

**Fix.** Only a put that it has let through for a closed rank does. That needs no record: after a failover the steps are
kept until the next such put. One part of `known/01` has no fix. A signal can come after credit has gone out, so an
interrupted get may let one more put through.

**Cost.** None.

**Test.** `tests/runs/test_closes_under_a_supervisor.py`, `test_only_a_put_after_the_close_ends_a_subscription`.
