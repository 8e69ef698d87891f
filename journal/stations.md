# Stations

**The problem.** Points were refused, and users invented tiny cells. Those gave right values, but false areas and no time series.

## What a point is

| Option | Outcome |
| --- | --- |
| Tiny cells, made by Gridlink | A point on an edge gets a blend, coinciding points count as repeats, and a pole needs a special cell |
| A flag on `Grid` and `Cells` | It must pass through registrations, digests, the run's copies of grids and recordings, each of which is stored |
| **A cell with one corner** | Chosen. No format changes, since the arrays' shape says it. Its area and diameter are 0, and its box is the point |

Every method starts from the conservative overlaps, to learn which targets are covered. For a point those are one weight of 1, on
the cell that holds it. So all seven methods, fills, vectors and merges work unchanged. `conservative2` follows the cell's slope to
the point.

On an edge the lowest *unmasked* index holds. A planner never hears of masked sources, and a buoy on a coast should get the sea.
A point on a pole lies in every column, so its box spans all longitudes. Otherwise the answer would depend on the split.

Names stay out of the digest, so that a misspelt one can be mended between jobs.

## The archive

The files are CF's orthogonal form, with `time` first since it is the record dimension. They pass the IOOS checker. With levels, the
checker recommends that `station` come before the level. CF's own example of profiles (H.5.1) has it last, as Gridlink's planes do,
so that stays.

## Speed

`benchmarks.columns` finds 100,000 scattered stations among 115,200 cells. These are the medians of three runs in turns, in ms, with
their ranges.

| Case | In the order given | Sorted by place first | numpy |
| --- | --- | --- | --- |
| On a lattice | 29 (28 to 35) | 20 (19 to 20) | 14 |
| On the same cells as polygons | 231 (221 to 270) | 159 (157 to 162) | 14, since it takes them for a lattice |
| Ten stations on a lattice | 0.21 (0.14 to 0.29) | 0.16 (0.16 to 0.29) | 0.01 |

That was the worst gap, and half of it was the tree's descent for points in no order. It is paid once in a run, so we stopped there.

A step takes 1.4 ms (1.2 to 1.5), as does getting the whole field and indexing it. With ten stations on 200 cells it takes 0.43 ms
against 0.38. The benchmark first showed a ratio of up to 1.65 for the large step. It had timed only a link's first seven steps.
