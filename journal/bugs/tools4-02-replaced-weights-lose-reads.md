# Saved reads were lost when kept weights were replaced

`tools4/02`, `tools4/03`, `tools4/04`

**Found by** an independent tester (a model) of the fixes for stored runs and edits.

**How it showed.** A run of 0.4.0 kept its weights (`values2/01`). After an edit, saved reads lacked 32 of 104 cells with no
error, if the consumer's ranks were at different reads (`02`) or the experiment had been moved (`03`). After a gain of
`vectors`, they raised `StepReleased` (`04`).

**Cause.** The check looked for proof that something lacked. It compared the needs of all consumer ranks together, though a
producer keeps a step only for the ranks that need it. It planned with the old paths, and took the error for "nothing lacks".
And a gain replaces the plan without being an edit, so nothing was checked.

**Fix.** It now takes proof that nothing lacks. Wherever a stored plan is not the one that would be made today, either all
producer ranks have kept the same reads, or the new plan gives no consumer rank a producer rank that it did not have.
Otherwise, and if no plan can be made, the input is treated as after an edit of `weights`: every read still to be made must
be there for all cells. `up`, `run` and `check` ask the same of a gain, and make it an edit only if the proof fails.

The same mistake was in runs of any release. Gaining `extensive` together with an edit of `method`, or on an expression, gives
saved steps conservative weights, which may need more ranks than `nearest` did. The same rule covers that.

**Cost.** The launcher plans such an input itself, one shard at a time, if its producer's ranks have kept different reads.
A gain makes it read the stored shards. A gain whose proof fails needs a `down` first.

**Left.** `gridlink broker` sees only its own machine's shards, so it takes a gain unchecked. The reads that lack a rank
then raise `StepReleased`, or `next_time` is past them. They are never served in part.
Keeping the old plan in the broker is no way out, since a vector
has other field groups. Refusing every gain there would leave no way on for a run that needs one.

**Test.** `tests/runs/test_kept_weights_are_replaced.py`, on a folder that 0.4.0 wrote; `test_gain_needs_other_producer_ranks.py`;
and the moved map in `test_what_0_4_0_began_goes_on.py`. What is left is in `tests/known_issues/test_weights_of_0_4_0.py`.
