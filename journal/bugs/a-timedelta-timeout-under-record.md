# A `timedelta` as a timeout raised `TypeError` under `gridlink record`

**Found by** an independent tester (a model) of the clients, as a lead, and repeated by a developer (a model).

**How it showed.** A model that ran well failed at its first get once it was recorded.

**Cause.** The recorder added the timeout to the clock before the get had converted it.

**Fix.** It uses the get's own conversion.

**Cost.** None.

**Test.** `test_a_recorded_get_takes_the_timeouts_that_any_other_does`, which was seen to fail without the fix.
