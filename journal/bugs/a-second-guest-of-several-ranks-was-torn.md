# The ranks of a guest that was run again began at different steps

`core6/06`, `core2/05`

**Found by** independent testers (models) of the core.

**How it showed.** A guest of two ranks closed, and was run again under its name. The rank that started later had missed
the steps put meanwhile, with no error.

**Cause.** Only a guest of one rank was detached by its close. A larger one stayed on record, and the next took its place
rank by rank, while the others still counted as closed.

**Fix.** Each rank tells the coordinator of its close, and the last detaches the guest. A rank also prefers a guest that
still lacks it to one whose rank it would replace, which mends `core2/05` whenever a rank with other cells comes first.

If a rank with equal cells comes first, `core2/05` stays open. Its request is byte for byte that of a restarted rank,
which the manual lets take its place, and `attach` may wait for no other rank.

**Cost.** Each rank's close needs the coordinator.

**Test.** The last two in `tests/runs/test_guests.py`.

**What failed.** The first draft gave no closed rank's place away. A guest with one rank closed and one killed would then
have come back under two names.
