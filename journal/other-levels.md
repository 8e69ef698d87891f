# Other levels

**The problem.** No input could ask for 850 hPa, and a nest's rim stayed missing below its parent's sea floor.

## Where the work is done

| Option | Outcome |
| --- | --- |
| In the reader, after the map | Every level travels, with its coordinate. A daily mean on pressure levels is wrong, since the levels move within the day |
| In the producer's put | The piece would depend on its readers, so a guest could not ask for levels |
| **Where an `expr` is: for each source column of each put** | Chosen. Totals, maps, replays and edits need nothing new |

A layer's valid share is a further plane, which weights its mean as a `weight_by` field does. So layers conserve through time means
and maps with no new arithmetic.

Small decisions:

- Wanted levels are converted to the source's units, and rounded to 15 digits. Otherwise 925 hPa may miss a column's last level at
  92,500 Pa by one bit, and be missing. A float32 coordinate is compared with the wanted level as a float32.
- Equal neighbours still run one way. Isopycnal models have empty layers in most columns.
- A vector's components share their validity. Each would otherwise be a mean over other depths, and could not be turned.
- A field keeps its type, unlike an `expr`, so that a model's float32 arrays still fit.

## Speed

Three fields of 60 levels and 115,200 columns go to 8 levels. The piece has 221 MB, and one pass over it takes 7 ms. These are the
least processor times of five, in ms, on a busy machine.

| Step | Levels | Layers |
| --- | --- | --- |
| The first kernel, in which each column's search began where its neighbour's ended | 43 | 104 |
| What it added to put the new block together, in three copies of `bytes` | 40 | 107 |
| The same in one copy, into an array with huge pages | 3 to 8 | 3 to 11 |
| Bisection of a tile's columns in step | 40 | |
| Prefetching the next level's two planes | 26 to 35 | |
| Layers across columns, with no branch | | 85 to 104 |
| Layers column by column, with the same prefetching ([the patch](paths/layers-column-by-column.patch)) | | 107 to 143 |
| Layers across columns, with validity in bytes | | 178 |

We guessed that mispredicted searches were the cost. Bisection gained little, and the profile then showed the gathers waiting for
memory. Bytes beside doubles made the compiler take 32 rows at a time, and spill. Layers remain the furthest from the memory's limit:
on rough terrain a tile's columns together have more levels in a layer than any one has.

On an idle machine, `benchmarks.columns` gave these times in ms: the medians of three runs in turns, with their ranges.

| Case | First kernel | Now | numpy |
| --- | --- | --- | --- |
| Large, levels | 61 (53 to 71) | 46 (45 to 60) | 142 |
| Large, layers | 227 (224 to 321) | 146 (142 to 152) | 540 |
| Large, a step with levels | 213 (193 to 281) | 134 (128 to 144) | 376 |
| Large, a step with layers | 445 (422 to 817) | 352 (315 to 375) | 758 |
| 200 columns, levels | 0.17 (0.17 to 0.18) | 0.19 (0.18 to 0.33) | 0.28 |
| 200 columns, layers | 0.46 (0.40 to 0.48) | 0.41 (0.41 to 0.68) | 0.57 |

Small levels lost a tenth, which we accept. Numpy's side takes no masks and checks no column.
