# outside/14: a rank never closed a caller that did not greet it

**Found by** an independent tester (a model) of the guards, in 0.6.0.

**How it showed.** A silent connection to a producer's port was still open after 50 s, where the manual says 30.

**Cause.** Only brokers had the deadline.

**Fix.** A rank's poller closes such callers at its next wait after the same deadline.

**Cost.** One test of an empty queue in each wait; not timed.

**Test.** `tests/runs/test_other_users.py::test_a_rank_hangs_up_on_a_caller_that_does_not_greet_it`.
