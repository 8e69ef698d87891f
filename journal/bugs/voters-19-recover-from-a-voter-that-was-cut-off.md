# `recover` from a voter that was cut off goes back without being asked

`voters/19`

**Found by** the developer (a model) who fixed voters/15, by reading.

**How it showed.** Two voters go on behind a partition, with both copies of a shard. Every disk on their side is then
lost. `recover` on the third succeeds, and only names the checkpoints that it has.

**Cause.** The disks that are left are the same as if the two had been lost at the moment of the cut.

**It is open.** No fix was built. The steps are gone whatever is done, so the fault is the silence. The one remedy is to
ask for `--go-back` whenever a lost voter held a shard, as with three lost voters: delete the first test in
`Rebuilding.unwitnessed`. That would refuse the documented recovery from two lost voters nearly always.

**Test.** `test_recover_asks_before_it_goes_back_to_a_voter_that_was_cut_off`, in tests/known_issues/test_voters.py.
