# Integrals over a whole grid: `conserve` and `budget`

## The problem

`conserve` needs two global sums before any consumer rank can finish its frame: the integral that the conservative map
would give, and the one that the field's own map gives. The bits may not depend on the split, and no process may gather
a field.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Consumer ranks regrid, and then add up, as OASIS does | A get becomes collective. A rank that restarts alone or rereads needs the others' sums, which would have to be saved and released: new protocol state |
| Each consumer shard plans the whole sum | It holds a weight for every source cell |
| The kernel adds up each piece, as for a budget | The bits depend on the pieces. Starting from a large constant needs the data's scale, and ties still round by order |
| Producers add up both integrals, exactly | Chosen |

Value × fraction × area is linear in the sources, even with invalid cells, means and `weight_by`. So both integrals are
weighted sums of source cells. A producer shard asks each consumer shard for its part of those weights, once in an epoch.
The parts are whole numbers of 2⁻⁴⁰, 2⁻⁶⁷ and 2⁻⁹⁴ steradians, so they add up alike in any order. The shard's exact sums
then follow each bundle, and each rank rounds their total once. Nothing new is stored but the plan.

Bilinear's fraction is 1 in a cell that is half land. With it, a constant field would have been scaled down. So a
conserved field takes the conservative cover for its fraction.

**What it cannot do.** Beside an invalid source, a row's negative weights are dropped, which is not linear. Producers
send the variance of the counts, and every rank refuses such a read. Dropping negative weights everywhere for that read
would conserve, but would silently lose what `patch` is for.

**Too near 0.** OASIS's numbers need the bound of 2⁻⁴⁸ of the terms. A float32 field with no mean passes that, and is
scaled by a ratio of two rounding errors. So the run file's `scale` also refuses under 10⁻⁶, a negative factor, and a
factor over 2 where more than half cancels. The sums, the factor and the constant are `regrid/fixup.py`'s for both.

## Time

`benchmarks.exchange blocks` with its run file changed: 896 ranks and 56 brokers on 32 shared cores, 20 fields each way,
40 steps, runs taken by turns. Both arms have the same bilinear fields.

| Conserved | Median exchange without, ms | With | Processor time for a step, s |
| --- | --- | --- | --- |
| One of the ocean's fields | 53, 75, 50, 53 | 74, 71, 75, 71 | 1.25 to 1.6 |
| All 40, one run | 50 | 108 | 1.25 to 2.75 |

The integral's error fell from 8.5e-7 to 1.6e-15. **The aim of 20% is missed: one field adds about 40%.** Two fifths of
that is at the ranks, each of which now opens 32 bundles. The rest is at the brokers, which send 768 bundles from Python,
since the courier cannot wait for a trailer. Not tried: ranks that make their sums as they put, for the courier to move;
and a consumer's broker that joins the trailers once for its ranks. Bundles grow as the product of both sides' machines.
[Later figures](cost-of-the-methods.md) are from an idle machine, with a profile.

## Budgets

Rank 0's broker asked for every source cell, only to send their areas back: 178 bytes for each cell of the whole grid.
Over 300,000 cells it now leaves those routes blank, and each producer shard fills in its own. It first asks the shards
that touch it for their cells, since one of its own may repeat theirs. From 4 to 16 machines, the largest broker now
grows by 6 bytes a cell.

A small grid keeps the old way, since a rank cannot fill in a direct lane. Running the tests with the bound at 0 found
two wrong guesses: that every row of a piece is a source, which is false in a seam; and that an edit can tell from the
routes which cells a plan reads.
