# After a brief outage, a node's real loss went unnoticed

`launch/14`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** A node was cut off for 7 s, and lost 20 s later. `run` said nothing of it, and exited with 1. If the
idle spare had been cut off, it was never used.

**Cause.** The coordinator offered each life of a broker to one spare only, and did not take that back when the broker
returned. `Allocation` kept a node that ran no ranks among the lost for good.

**Fix.** The coordinator forgets the heir of a broker that is back: see [`launch/01`](launch-01-two-spares.md). At each
new loss, `Allocation` asks whether the idle nodes that it took for lost have returned.

**Cost.** One status for each such node, at a loss.

**Test.** `test_a_spare_that_was_cut_off_for_a_moment_is_still_used` in `tests/launch/test_slurm_needs_evidence.py`.
