# `recover` from a voter that was cut off went back without being asked

`voters/19`

**Found by** the developer (a model) who fixed voters/15, by reading.

**How it showed.** Two voters go on behind a partition, with both copies of a shard. Every disk on their side is then
lost. `recover` on the third succeeds, and only names the checkpoints that it has.

**Cause.** The disks that are left are the same as if the two had been lost at the moment of the cut.

**Fix.** `recover` asks for `--go-back` whenever a lost machine held a shard, whether or not a voter is left
(`Rebuilding.unwitnessed`). The steps are gone whatever is done, so the fault was the silence.

**Cost.** Most recoveries from two lost voters now need `--go-back`, and nine tests gained it. No evidence could spare
them: a broker that was down, or heard only silence, has the same disk in both cases. A reset connection shows that a
voter died, but not that it stayed dead. Before it refuses, `recover` has already had the three form a store again.

**Test.** `test_recover_asks_before_it_goes_back_to_a_voter_that_was_cut_off`, in tests/launch/test_lost_quorum.py.
