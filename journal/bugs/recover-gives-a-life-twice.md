# After `recover`, a join was never answered

`life-given-twice`

**Found by** the test suite, under load.

**How it showed.** `test_brokers_that_kept_running_follow_a_coordinator_whose_terms_have_gone_back` failed in 4 of 14
runs side by side.

**Cause.** The recovered records had forgotten a life, and gave its number again. A holder that had kept running knew a
later attachment of that life, and ignored the new one in silence.

**Fix.** It closes such a connection. A rank that is alive then attaches again, with the next number.

That left two processes with one number, so that the earlier was never refused. Each holder now tells the coordinator
its ranks' lives when it enlists, and records that lack one take it from there.

**Cost.** A few bytes for each rank when a broker enlists, where machines share no folder.

**Test.** That test, `tests/simulator/test_old_records.py`, and `tests/cluster/test_a_life_that_is_given_twice.py`.

With either half of the fix taken out, its own test of those last two fails.
