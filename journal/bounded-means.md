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
| Keep the least and the greatest term in the inner loop | Chosen for the usual batch, in which all terms are valid. With masks or `weight_by`, each term needs its count and a division |
| Look for the range only if the first term is within round-off of the mean | Chosen, where terms may be invalid or need a division. A mean can pass all its terms only if every term is that near, so one term nearly always rules it out |

The time of the kernel alone, new over old: the median of 600 alternating calls on 20 planes of 18,432 sources, in cache, on a busy AMD EPYC.

| Field | 4 sources a cell | 16 sources |
| --- | --- | --- |
| float64, varied | 1.28 | 1.08 |
| The same, with a third of the cells invalid | 1.27 | 1.13 |
| float32, which its own rounding bounds | 0.99 | 1.00 |
| float64, the same non-zero constant in every cell and plane | 3.6 | 3.3 |

The old kernel took 0.3 to 0.7 ns a term. Copies between equal grids, `"cell"`, totals and zeros do not search. The first version cost 1.41 and 1.17.
It had two more comparisons, and tested the four lanes one by one.

The usual batch was then given a loop of its own. All options give the same bits. Each figure is the least of 2,500 alternating calls on 8 planes
of 4,608 float64 sources, over that of 0.7.0 (0.38 and 0.30 ns a term), on the same busy machine.

| Option | Varied, 4 sources | Varied, 16 | Constant, 4 | Constant, 16 |
| --- | --- | --- | --- | --- |
| The test of the first term, as above | 1.25 | 1.12 | 3.4 | 3.1 |
| The same, compiled apart for the usual batch | 1.24 | 1.26 | 3.0 | 3.3 |
| The range in the inner loop, lane by lane. GCC unrolled that, and left it scalar | 2.23 | 2.64 | 2.26 | 2.68 |
| The same, by a comparison and a blend | 1.31 | 1.34 | 1.30 | 1.35 |
| The same, by AVX intrinsics, which `target_clones` does not allow | 1.20 | 1.19 | 1.16 | 1.20 |
| **Lane by lane with `unroll 1`, which gives those instructions** | 1.16 | 1.19 | 1.16 | 1.19 |

A second run of the chosen code gave 1.22, 1.10, 1.17 and 1.21, so a varied field costs about what it did, and a constant one no more than that.
It is 0.06 ns a term. Batches with invalid cells still use the first term, and search whenever that one is invalid. With a third of the cells
invalid at random, which is its worst case, they take 1.7 to 1.9 times as long as in 0.7.0, and 3.2 to 3.5 times if the field is also constant.

## Running totals

A producer shard may [begin a sum](dense-exchange.md) that the consumer ends, so the range must travel too, in two more rows. From 144×72 to 36×18
with two rows of sources to a shard, a read has 7,128 rows. It had 5,832, and would have 10,368 with no running totals. A sum is now begun only
from four terms on. Both bounds could share one row, as distances from the total in ulps, but that is not exact when the first terms weigh
almost nothing, and the bits would then depend on the decomposition. Moving a mean to its heaviest valid term, whenever it is within round-off of
that, would take two rows in all and no search. But it errs by up to n² ulps for n terms, and the term's weight must travel too. It was not built.

## Stored runs

A read that an earlier release may have served must keep its bits, or an exact replay fails. So this is revision 5, and it holds from the first read
that no rank may have made, by the usual changeover. It changes no weight, so it has no plans of its own: the stored plan is loaded twice, once
marked `unbounded`. Planning again, as other revisions do, would have refused runs whose plan a power cut had taken, and restricted their first edit.
A seam that an earlier release may have begun stays unbounded to its end. An edit bounds every read that follows it, since no model replays across one.

## A source's own mean

A source's mean over time is rounded before the range is taken, and so is its value times its `weight_by`, divided by that again. A plain
mean over time cannot pass a float32 such as 100: each multiple of that is exact, and rounding keeps order. A weighted one could, and 100%
arrived as 100.00000000000004.

| Option | Why not, or why |
| --- | --- |
| Keep the least and the greatest put in two more planes | Exact, but it triples every stored total and every row that is sent |
| Nudge the total until its quotient is in range | For some values and counts no total has that quotient |
| Store a running mean, clamped at each put, in place of the total | Exact, and no larger. But it takes a division for each put, and both holders would have to change over in mid-window. Not built; it is the way to end the limit below |
| Move a mean that is within its round-off of a short decimal to that | It guards −1.8, but moves 273.15 − 1.8, which a mean of two puts now keeps |
| Move a weighted mean that is within 2n + 8 ulps of a float32 to that | Chosen. Weighted means then keep the same bounds as plain ones, and other fields pay nothing |

**Not covered.** A float64 mean over time or by weight may pass a bound that no float32 equals, such as −1.8, by a few ulps.

**Tests.** tests/plan/test_bounds.py compares the kernel with numpy's clip for weights over 20 orders of magnitude, and the bits on every path.
tests/runs/test_round_off_of_0_7_0.py goes on with a run that 0.7.0 wrote.
