# A second-order map lost its total beside invalid sources

`reports/12`

**Found by** an independent tester (a model) of other couplers' bug reports.

**How it showed.** Runoff of 1000 that was missing away from the rivers arrived as 1094.

**Cause.** Rows with an absent source dropped their negative weights. That bounds a value that is divided by its row's
sum, but changes the columns' sums.

**Fix.** Where nothing is divided, for extensive fields and `"cell"`, values keep the true weights, and validity is
counted by their sizes. A field with `weight_by` under `"covered"` takes the same links as first order.

**Cost.** One more pass over the map. Beside an absent source a value may have the other sign, as it does beside a 0.

**Test.** `tests/plan/test_maps_keep_their_word.py`.

**What is left.** An unweighted field under `"covered"` still drops the negative weights beside an absent source, and
there conserves only nearly. To conserve, the slope of the source cell beside it must go in all of that cell's rows, and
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
