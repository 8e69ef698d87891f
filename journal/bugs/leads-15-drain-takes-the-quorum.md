# `drain` ended a seed whose vote was needed

`leads/15`

**Found by** an independent tester (a model), following earlier leads.

**How it showed.** One seed's etcd port was blocked. Draining a second left no coordinator.

**Cause.** `Membership.needs` counted live seeds, not voting ones.

**Fix.** A seed that reports no vote does not count.

**Cost.** None.

**Test.** `tests/simulator/test_drain_guards.py`.
