# `recover` refused a whole voter if no broker had a copy

`voters21/03`

**Found by** an independent tester (a model) of the fixes to the voters.

**How it showed.** Two of three machines lost their disks. If the last job was 0.5.0's, or the survivor's `records` file was
damaged, `recover` refused for good, though its etcd was whole.

**Cause.** The voter's records were only ever merged into a broker's copy. It came from the fix of `voters/18`.

**Fix.** Without a copy, the voter's records are taken, unless a shard has seen a later job. The ranks and checkpoints
that the shards know are merged in as before.

**Cost.** None known.

**Test.** `test_one_voters_records_are_enough_where_no_broker_has_a_copy`, in tests/cluster/test_choosing_voters.py.
