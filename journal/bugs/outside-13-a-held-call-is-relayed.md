# outside/13: a listener at a dead seed's port got in once the seed was back

**Found by** an independent tester (a model) of the guards, in 0.6.0.

**How it showed.** Another user accepted a broker's call at the dead seed's port, freed the port, and later relayed the
three messages of the handshake. The seed gave them the run's status.

**Cause.** The proof named only the callee's address, which a seed has again after its restart.

**Fix.** The answer also names the caller's address as the callee sees it, and the caller replies only if that is its
own. Where a network translates callers' addresses the two always differ. So the answer has a random name for the
listener's life as well, and a caller accepts another address if it had heard that life before it dialled: the listener
then had the port all along. [The token](../the-token.md) has the options.

**What failed.** A rank waited its usual second before the second call to a producer, so behind a translation its first
reads came by the holders. The wiretap test of `tests/runs/test_tls.py` then failed on a quick machine. It now calls again at once.

**Cost.** 22 bytes more in a handshake. Behind such a translation, a process's first call to each broker is made twice.

**Test.** `tests/runs/test_token_stays_secret.py::test_a_call_that_is_held_until_its_broker_is_back_lets_nobody_in`.
`tests/runs/test_other_users.py::test_a_run_works_where_the_network_translates_every_caller_s_address` runs the demo
under a real translation.
