# After `recover`, a rank joined another shard

**Symptom.** A rank's two holders were seeds, and lost their disks with the records. No checkpoint needed its shard, so `recover` went on.
The rank then joined on another machine. As a consumer, it hung the run. As a producer, its differing replay was accepted.

**Cause.** Only holders keep which shard a rank is in. The coordinator took the rank for a new one, and gave it a second shard, of which
the plans knew nothing, and which knew of no loss.

**Fix.** A component's record counts its ranks in each shard. Such a rank gets the shard that lacks one. If several do, it must join on one of
their machines.

**Not chosen.** Refusing the recovery would give up a whole run for one viewer.

**Test.** `test_a_rank_whose_holders_were_both_seeds_keeps_its_shard_on_another_machine`.
