# A mean stays within its sources' range

**Problem.** A cover of 100% arrived as 100.00000000000003 in 107 of 510 cells, and as more than 1 once converted. The root of 1 − cover
is then NaN. A merge's fractions added up to 1.0000000000000004 in 104 cells.

**Decision.** The kernel moves a mean that has passed all its valid terms back to the nearest of them. Every other cell keeps its bits. A merged
fraction within 1e-12 above 1 is 1.

## The arithmetic

| Option | Why not, or why |
| --- | --- |
| Shrink the weights until a full cover fits, as under `"cell"` | It guards 1 and 100, but not a sea at −1.8 |
| A running mean, m += t (x − m) | Bounded, and needs no more rows. But each term needs a division for each mask, and infinities become NaN. Not built |
| Sum the differences from the first term | Exact for constants, but not bounded if the first weight is a sliver, and it loses digits beside a large first term. Not built |
| Clamp to the field's `valid` | `valid` may change with no edit, so a repeated read would change |
| Keep the least and the greatest term in the inner loop | With masks or `weight_by`, each term needs its count and a division. Not built |
| Look for the range only if the first term is within round-off of the mean | Chosen. A mean can pass all its terms only if every term is that near, so one term nearly always rules it out |

The time of the kernel alone, new over old: the median of 600 alternating calls on 20 planes of 18,432 sources, in cache, on a busy AMD EPYC.

| Field | 4 sources a cell | 16 sources |
| --- | --- | --- |
| float64, varied | 1.28 | 1.08 |
| The same, with a third of the cells invalid | 1.27 | 1.13 |
| float32, which its own rounding bounds | 0.99 | 1.00 |
| float64, the same non-zero constant in every cell and plane | 3.6 | 3.3 |

The old kernel took 0.3 to 0.7 ns a term. Copies between equal grids, `"cell"`, totals and zeros do not search. The first version cost 1.41 and 1.17.
It had two more comparisons, and tested the four lanes one by one.

## Running totals

A producer shard may [begin a sum](dense-exchange.md) that the consumer ends, so the range must travel too, in two more rows. From 144×72 to 36×18
with two rows of sources to a shard, a read has 7,128 rows. It had 5,832, and would have 10,368 with no running totals. A sum is now begun only
from four terms on. Both bounds could share one row, as distances from the total in ulps, but that is not exact when the first terms weigh
almost nothing, and the bits would then depend on the decomposition.

## Stored runs

A read that an earlier release may have served must keep its bits, or an exact replay fails. So this is revision 5, and it holds from the first read
that no rank may have made, by the usual changeover. It changes no weight, so it has no plans of its own: the stored plan is loaded twice, once
marked `unbounded`. Planning again, as other revisions do, would have refused runs whose plan a power cut had taken, and restricted their first edit.
A seam that an earlier release may have begun stays unbounded to its end. An edit bounds every read that follows it, since no model replays across one.

**Not covered.** A source's own mean over time, or its value times its `weight_by` divided by that again, is rounded before the range is taken.
Bounding those would need two more planes in every stored total.

**Tests.** tests/plan/test_bounds.py compares the kernel with numpy's clip for weights over 20 orders of magnitude, and the bits on every path.
tests/runs/test_round_off_of_0_7_0.py goes on with a run that 0.7.0 wrote.
