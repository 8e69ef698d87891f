# A new holder did not go round a partition to its lender

`lines/07`

**Found by** an independent tester (a model) of the path of a put and a get.

**How it showed.** The shard stayed inactive for as long as those two were cut off from each other.

**Cause.** The holder dialled the lender directly, without end. Tunnels led only to holders.

**Fix.** It reaches lenders as it reaches other shards, and tunnels may lead to the spares of an epoch that has yet to begin.

**Cost.** None.

**Test.** `tests/simulator/test_lenders_and_totals.py`: `test_a_new_holder_goes_round_a_partition_to_its_lender`.
