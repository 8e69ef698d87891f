# The ranks of a guest that was run again began at different steps

`core6/06`, `core2/05`

**Found by** independent testers (models) of the core.

**How it showed.** A guest of two ranks closed, and was run again under its name. The rank that started later had missed
the steps put meanwhile, with no error.

**Cause.** Only a guest of one rank was detached by its close. A larger one stayed on record, and the next took its place
rank by rank, while the others still counted as closed.

**Fix.** Each rank tells the coordinator of its close, and the last detaches the guest. A rank also prefers a guest that
still lacks it to one whose rank it would replace, which mends `core2/05` whenever a rank with other cells comes first.

A guest that has had a rank restarted stays on record for `lost`, since its last close looks like the first of a second
run. So when a rank comes back while others are closed, those hold their producers again, until all have closed
or `lost` has passed. Its `attach` returns only once every producer's shard has heard that.

If a rank with equal cells comes first, `core2/05` stays open. Its request is byte for byte that of a restarted rank,
which the manual lets take its place, and `attach` may wait for no other rank. No value is wrong: the first guest's rank
is told that it was replaced, and the second's other ranks wait for their missing one.

**Cost.** Each rank's close needs the coordinator. A rank that is restarted alone, after another has closed, can hold the
producers for `lost`.

**Test.** The last seven in `tests/runs/test_guests.py`.

**What failed.** The first draft gave no closed rank's place away. A guest with one rank closed and one killed would then
have come back under two names.
 Ending the hold when the last rank claimed its place let steps go just before that rank's join.
