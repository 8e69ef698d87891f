# `recover` went back without being asked

`voters/15`

**Found by** an independent tester (a model) of the coordinator and its voters. K3, its case with a partition, was
known.

**How it showed.** On 17 machines, `recover` went on from a former holder's copy. Seven synced puts vanished, and no
call failed.

**Cause.** One broker that had outlived the coordinator vouched for all shards, though it followed only some, and might
have been cut off. One shard that could not have moved also vouched for its whole component.

**Fix.** Nobody vouches. When all three voters' records are lost, any shard with a lost holder needs `--go-back`.

**Cost.** Most such recoveries now need the option.

**Test.** `test_one_shard_that_cannot_have_moved_does_not_vouch_for_another`, in tests/cluster/test_lost_seats.py.

K3 has `test_recover_asks_before_it_goes_back_to_brokers_that_were_cut_off`, in
tests/launch/test_recover_keeps_what_brokers_know.py. [Its like with one voter
left](voters-19-recover-from-a-voter-that-was-cut-off.md) is open.
