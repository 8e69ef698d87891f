# A rank with a short watchdog never followed a failover

`core8/05`

**Found by** an independent tester (a model) of the core's fixes.

**How it showed.** A rank bounded its gets with an alarm of 0.2 s, and tried again. After one broker's crash it got no more
frames, and its producer was told that its process had gone.

**Cause.** Each interrupt hangs up everything. With its shard between holders, only a tick of 0.25 s asks where it has
gone, and no get lasted so long.

**Fix.** A rank that was not attached when it was interrupted asks at once.

**Cost.** None.

**Test.** `test_calls_that_a_short_watchdog_always_breaks_off_still_follow_a_failover` in
`tests/runs/test_calls_that_are_broken_off.py`.
