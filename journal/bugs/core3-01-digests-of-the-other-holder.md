# After a power cut, only one holder's digests were read

`core3/01`, `core3/08`, `core5/03`

**Found by** an independent tester (a model) of the core.

**How it showed.** The producer's own broker came back with an empty or old disk, or had not been a holder before the
cut. A replay with other values then raised nothing, and a consumer got two versions of a step.

**Cause.** The fix of `known/12` read the digests of the new epoch's source alone. The source is chosen for its pieces,
or for being beside the ranks, and may have no digests.

**Fix.** The other holder sends its digests with its request for the shard, and the source merges them in before it
answers.
A source that cannot read its own goes by those alone. If there are none, its producers are refused once.
That still missed a holder that the new pair left out for the ranks' own broker (`core5/03`). So a shard now goes back on
its last two holders, and only then moves home.

**Cost.** One message of about 20 bytes for each step that is remembered, after a power cut.

**Test.** `tests/runs/test_replays_after_a_power_cut.py`, `test_either_holder_s_digests_are_enough`. Its two cases of a read error
were later run with that fix taken out, and both failed.

With the other holder's digests left out, its case `none-near's disk` fails. With the choice of holders undone, so does
`test_so_they_are_if_the_shard_had_left_its_ranks_broker[none-far]`. The cases with checkpoints and an emptied disk pass either way.
