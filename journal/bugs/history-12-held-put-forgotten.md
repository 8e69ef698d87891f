# A failover forgot a detached rank's held put

`history/12`

**Found by** an independent tester (a model) of histories, by a random harness.

**How it showed.** After one broker's crash, the put hung for `lost` and raised `NotSaved`.

**Cause.** Near refused the rank's cursors, and failing any call cleared whichever call the rank waited in.

**Fix.** An answer or a failure ends only the wait of its own ticket.

**Cost.** None.

**Test.** `tests/simulator/test_polls_meet_errors.py`: `test_a_failover_keeps_the_held_put_of_a_rank_that_has_detached`.
