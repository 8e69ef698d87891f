# A broker left from the last run joined the next

`launch/13`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** A broker that missed `down` was admitted to a new run with the same token and seeds, whose reader
got the old values.

**Cause.** A broker enlisted with the identity that its disk had when it started, which in a first job is none.

**Fix.** It enlists with the identity that it has learned, so the next run refuses it. It writes its shards out and
exits.

**Cost.** None.

**Test.** `test_a_broker_left_running_from_the_last_run_is_refused_by_the_next`.
