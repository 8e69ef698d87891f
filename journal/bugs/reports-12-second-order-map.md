# A second-order map lost its total beside invalid sources

`reports/12`

**Found by** an independent tester (a model) of other couplers' bug reports.

**How it showed.** Runoff of 1000 that was missing away from the rivers arrived as 1094.

**Cause.** Rows with an absent source dropped their negative weights. That bounds a value that is divided by its row's
sum, but changes the columns' sums.

**First fix, since replaced.** Where nothing is divided, for extensive fields and `"cell"`, values keep the true weights, and validity is
counted by their sizes. A field with `weight_by` under `"covered"` takes the same links as first order.

**Cost.** One more pass over the map. Beside an absent source a value may have the other sign, as it does beside a 0.

**Test.** `tests/plan/test_maps_keep_their_word.py`.

**What that left.** An unweighted field under `"covered"` still dropped the negative weights beside an absent source, and
there conserved only nearly. To conserve, the slope of the source cell beside it must go in all of that cell's rows, and
a matrix does not say which of its weights are whose slope. Keeping the sum and bounding the divisor would spoil a
constant field. Filling the absent source with an estimate sends part of the total to cells that are missing. Refusing
would stop states, such as temperatures, that are right as they are.

Two more ways were worked through on paper, and not built. The map's difference from first order can be written as fluxes
between target cells, and those beside an absent source switched off. That conserves, but a constant field stays constant
only if each flux vanishes for it, which needs a solve over the whole map and a new stage between ranks. Taking every
such map as first order conserves too, but takes the second order from all who have no absent source.

**A trial that failed.** A row with an absent source took its first-order weights. This was tried on rings with centred
slopes, with 200 random fields of which a fifth of the cells were invalid. From 24 cells to 48 it conserves to rounding,
where dropping the negative weights is up to 2.0% off. But where target cells straddle sources it does not: 1.4% against
2.1% from 24 cells to 40, and 0.8% against 1.1% from 40 to 24. It was not kept.

**The fix that stands: the map is applied whole, or refused.** One more way was worked through on paper: to split the map's
difference from first order into cycles with no row or column sums, and switch off those that touch an absent source. It
conserves and keeps a constant, but needs a solve over the whole map, and leaves a barely covered cell without a bound.
So no right value was found, and the near miss is gone instead:

- An extensive field is shared out by area, at first order, as the manual says and as it is under `conservative2`.
- Any other field keeps the map's own weights. Where a negative one would have been dropped, the plan (for a masked source)
  or the get (for an invalid one) raises `ConfigError`. The read stays, and can be made after the edit that the message advises.

**The same mistake elsewhere.** A map counted as second order only with a weight below -0.001. ESMF's real `conserve2nd` map
from 20,000 cells to 72 has none below -0.0004, so it still lost 6e-5 of a total. The weights are now compared with the map's
largest, and ESMF's own word counts too. With real ESMF maps, made with and without masks, each case now conserves to 2e-16 or is refused.

**Cost.** A state with changing invalid cells, which 0.4.0 regridded through such a map with wrong fractions, now needs
`conservative2`. A run that 0.4.0 began with masked sources goes on as it did, with a warning.

**Tests.** `test_a_second_order_map_is_applied_whole_or_refused` and its three neighbours, and on real brokers
`test_a_read_that_a_second_order_map_refuses_is_made_after_the_advised_edit`. They replace the test of the first fix, which pinned
values of the other sign in cells with no source. The test of extremes now uses a patch map, where its rule still holds.

**A trap in the first form of the refusal.** Only the ranks beside the invalid source are refused. The others go on, and the edit was then
refused until all were at one read, which they never could be. Such an edit is now taken, with a warning. The reads in between are then by the
map at some ranks and of first order at others: right in each cell, but not conserved across the seam. To refuse at every rank, each would
need every producer's mask. Test: `test_the_edit_is_taken_though_the_map_has_stopped_only_one_rank`.

That exception was at first made for every such map, also where a rank was merely behind (found by a developer, a model, reading it). It now needs an
invalid cell in a piece that a rank lacks, or a rank with no plan. Test: `test_the_edit_waits_for_a_rank_that_the_map_has_not_stopped`. For a rank
that is stopped, no refusal has a way forward: the old weights give it no value, the others cannot give their read back, and an input under a
new name begins past the saved steps.

**A second reading** (by a model) found the test of totals stricter than the old. The case of `"cell"` and the expected failure became
refusals, not passes: such a map beside any mask that it uses now stops the run, midway for invalid cells. The changelog has the upgrade step.
The refusal also caught a first-order map: see `values7/03`.

**Why the rest stays.** By the time of the edit, the other ranks have returned that read at second order, and the refused ranks have no right value of that order. So no weights can make
the read one. Only a rewind can, and demanding one would leave a run without checkpoints with no way on.

**The last fix: every rank refuses, or none.** Each consumer rank with sources gets one more row from each producer rank, a *witness*. It is a sum over
that rank's sources of the whole map's slopes, of which only the count is used. A read is refused unless all witnesses have one whole count. A masked
source is likewise judged on the whole map. The exception for edits is gone.

- A field group of its own, as a budget has, was not built. Groups depend on the run file alone, so every input with a map would have paid for it, and stored plans would not have fitted.
- With equal weights, a mean in which half the cells were valid twice and half never would look like all valid once. So the weights are irregular. The check of each row stays behind it.

It costs each producer shard a pass over its cells for each consumer shard, which was not timed, and every rank waits for every producer. It also refuses more: a
source that only masked or unowned targets use, and a `min` or `max` whose sources were valid unequally often. A run that 0.5.0 left with a half-refused read must make its edit with 0.5.0, or rename the input.
