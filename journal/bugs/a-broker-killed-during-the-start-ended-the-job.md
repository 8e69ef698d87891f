# A broker that was killed during the start ended the job

**Found by** `make promises`: `tests.chaos.rewinds --seed 707044 --together`, on a host with a load of 200.

**How it showed.** On one machine, a broker was killed just after it had begun to serve. `gridlink run` said that it "did
not start", and exited with 1. Nothing was lost.

**Cause.** Until `up` had seen all the brokers serve, it took any death for a failure to start.

**Fix.** One that has listened is started once more. Under `--share` it already was started again.

**Test.** `test_brokers_that_are_killed_before_up_has_seen_them_start_again`.
