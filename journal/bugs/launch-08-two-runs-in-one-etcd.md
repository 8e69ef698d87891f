# Two runs with one token and one etcd became one run

`launch/08`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** The seeds of the second run took over the first one's records before any rank had joined, and its
reader got the first run's values.

**Cause.** `Tenancy` kept a seed out only once there was a placement.

**Fix.** The first seed claims the keys for its list of seeds, in one compare-and-swap. A seed with another list takes
no part unless its disk is stamped as of that run. Seeds on loopback add their host's name. Keeping out every unstamped
seed was simpler, but the loss of the first coordinator in its first second would then stop the run.

**Cost.** A token that was used for a run with no ranks cannot be used again with other seeds and new folders.

**Test.** `tests/launch/test_machines_that_disagree.py`.
