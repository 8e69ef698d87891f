# Without a shared folder, a total that was gained through CDO's map skipped reads

`stored/02`

**Found by** a developer (a model), reading the fixes for upgrades.

**How it showed.** With the launcher's check left out, `next_time` passed over a saved read, with no error.

**Cause.** Since the fix of `values5/05`, such a total goes by the true overlaps. Producer ranks that the map does not link had
let their steps go.

**Fix.** A machine with a folder of its own refuses that gain before it changes anything. Not if the producer has one rank, or
the input has a total already, or the units kept it from being planned.

**Cost.** The gain is refused there even if all the steps are kept.

**Test.** `tests/runs/test_gain_needs_other_producer_ranks.py`.
