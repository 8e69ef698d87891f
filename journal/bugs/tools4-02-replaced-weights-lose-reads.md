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

**Under `gridlink broker`** (`04`). On a whole run's folder it now makes the launcher's check. A machine with a folder of its own cannot
see the other shards. There the brokers find the lack when they [choose the weights](../weights-of-an-earlier-release.md), and
refuse the input's gets with `ConfigError` before anything is released. Every machine has stored the gain by then, so a folder
of that kind which 0.4.0 began may take its gains back. After one job without the gain, it is taken.

- Keeping the old plan is no way out, since a vector has other field groups.
- A refusal by each machine from its own disk would leave the others with the gain stored.
- Cost: such a run is only warned if its run file loses a gain by mistake. A window that begins in the refused job begins as a vector's.

**Test.** `tests/runs/test_kept_weights_are_replaced.py`, on a folder that 0.4.0 wrote; `test_gain_needs_other_producer_ranks.py`;
and the moved map in `test_what_0_4_0_began_goes_on.py`. The whole way was also gone by hand on three seeds that 0.4.0 began.
