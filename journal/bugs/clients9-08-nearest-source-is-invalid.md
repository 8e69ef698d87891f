# `nearest` is missing above valid cells

`clients9/08`, not a bug.

**Found by** an independent tester (a model) of the clients.

**How it shows.** With `nearest` or `bilinear`, a cell is missing if the source at its centre is invalid in that put, though 8 of the 9 under it are valid.

**Cause.** These methods choose their sources once, from the masks. The manual promised that a cell is missing only if nothing valid lies under it, which holds for the conservative ones.

**Built, and not kept.** Every source under the cell was given its share of the area times 2⁻²⁰⁰, beside the chosen ones. That needs no new kernel, and the
bug's test passed. But on real brokers, with `nearest` and three sources under one cell, it broke reads that are right today:

| Sources | Today | With the small weights |
| --- | --- | --- |
| 1, invalid, 1 | missing | 1, with a fraction of 4e-61 |
| 1, invalid, 7 | missing | 4, which is no source's class |
| NaN, 4, 1 | 4 | NaN |
| 5, 0, 5 | 0 | 2e-60 |

No fixed weights can serve: a neighbour's must be 0 for the last two rows, and not 0 for the first.

**Not built.** A choice at each step, in the consumer. All the sources under a cell would have to travel to it, and the steps that a stored run has
saved may lack them. As it is, the cell is flagged, and only where a producer marked its source invalid.

**Test.** None any more. A cell may be flagged where its producer marked the source, and the manual says so.
