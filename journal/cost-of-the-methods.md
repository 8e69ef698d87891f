# What `patch`, `conserve`, `spread` and `between` cost

The aims were that each adds under 20% to an exchange, and that the new weights take half the time of the faster of ESMF
and CDO.

## In an exchange

`python -m benchmarks.methods --steps 30`, and `benchmarks.combining --steps 36` for `between`: 896 ranks, 1440×720 and
360×180 cells, 20 fields each way, on an idle AMD EPYC of 32 cores. The kinds take turns within each of three runs, at
`4ee066a7`.

| Feature | Against | Median exchange, ms | Ratio | Aim |
| --- | --- | --- | --- | --- |
| `between`, 12 reads a put | plain | 34, 38, 40 against 49, 55, 59 | 0.77, 0.76, 0.75 in the mean | Met, but a step with a put takes up to 1.43 |
| `spread`, 300 km | `strays` alone | 73, 76, 77 against 65, 68, 72 | 1.13, 1.12, 1.08 | Met |
| `patch`, 2 fields each way | plain | 74, 74, 76 against 52, 53, 55 | 1.44, 1.40, 1.38 | Missed |
| `patch`, all 20 | plain | 225, 221, 230 against 50, 50, 55 | 4.5, 4.4, 4.2 | Missed |
| `conserve`, 2 fields each way | `bilinear` | 90, 91, 97 against 53, 54, 57 | 1.70, 1.68, 1.71 | Missed |
| `conserve`, all 20 | `bilinear` | 140, 139, 157 against 50, 48, 56 | 2.8, 2.9, 2.8 | Missed |

[The earlier 40%](global-integrals.md#time) for `conserve` was of one field in one direction. Most of its cost is for each
input, not for each field.

### Where it goes

Processor time inside a rank's calls, in µs a step, with two fields treated. This is one run on a busy host. Puts do not change.

| Ocean / atmosphere | Whole get | Making the frame | Of that: the sums | Finding the factor | Applying it |
| --- | --- | --- | --- | --- | --- |
| plain | 294 / 255 | 97 / 57 | | | |
| `bilinear` | 401 / 314 | 199 / 116 | 125 / 49 | | |
| `patch` | 710 / 443 | 496 / 240 | 412 / 169 | | |
| `conserve` | 880 / 750 | 627 / 485 | 131 / 50 | 184 / 173 | 114 / 97 |

**Patch.** The first guess was its 16 weights a cell. But the kernel alone sums an ocean rank's cells in 140 µs with cold caches, and
20 fields in 580. The rest is the stage for negative weights. It copies a value for each of 43,000 entries three times, even when no
source is invalid and it has nothing to do. That stage also keeps all sums at the consumer, so the fine grid's cells travel raw.

**Conserve.** Half of the added time is at the ranks. Each cuts up a bundle from every producer shard, 24 or 32 in place of about two, and
then adds up all their trailers. The other half is at the brokers, which send 1,536 bundles a step from Python. Of the samples of
their interpreters, over all four kinds, 27% are in writes to sockets, and 7% in the exact sums.

### Patch without the copies

If no source is invalid, the same sums now read the inbox itself (`12128d20`), with the same bits. These are a quarter of the ranks and cells on
eight cores of a very busy host, old and new in turns.

| Fields by `patch` | Ratio before | After | Added in the ranks before, ms | After |
| --- | --- | --- | --- | --- |
| 2 | 1.23, 1.31, 1.37 | 1.13, 1.23, 1.13 | 56, 68, 66 | 30, 34, 36 |
| 20 | 2.06, 2.08, 1.97 | 1.40, 1.31, 1.40 | 222, 268, 217 | 66, 63, 61 |

At full size, two fields gave 1.17, 1.14 and 1.10. **That does not show that the aim is met.** The same host gave 1.23 for the old code, where the
idle one gave 1.40, and the new code has not been timed on an idle one.

Vectors, and reads with invalid sources, still take the copies. One pair by `patch` gave 1.57, in one run at a quarter of the size. To turn a vector
inside the sum would need a new kernel.

Nothing was changed for `conserve`. Its cost is in the bundle for each pair of shards, so the trailers would have to be added up on their way, which is
a change of the protocol.

## The weights

`python -m benchmarks.weights interpolation --cores 1 --repeats 3`, with ESMF 8.9.1 and CDO 2.5.0. Both programs get the same files, which
have only the cells that count. The error is that of a smooth field of about 2, at the centres that both map. Times are medians
of whole commands, taken in turns on a busy host.

| Source, target | Mean error: `patch` | ESMF's | Worst: `patch` | ESMF's | Seconds: `patch` | ESMF |
| --- | --- | --- | --- | --- | --- | --- |
| MOM6, ICON | 6.8e-08 | 9.5e-06 | 1.7e-05 | 4.5e-05 | 4.14 | 17.22 |
| NEMO, T63 | 4.1e-07 | 3.3e-05 | 1.1e-04 | 1.8e-04 | 1.22 | 5.27 |
| POP, CAM | 3.7e-06 | 1.6e-04 | 5.1e-04 | 1.0e-03 | 0.66 | 1.56 |
| ne30, MPAS | 9.1e-07 | 1.3e-04 | 6.0e-06 | 3.4e-04 | 0.86 | 2.88 |
| FESOM, C48 | 5.7e-05 | 9.8e-04 | 1.7e-03 | 1.4e-02 | 0.84 | 1.79 |
| 1°, Antarctic | 2.2e-07 | 3.2e-05 | 6.8e-07 | 8.7e-05 | 0.68 | 3.01 |
| T63, 1° | 7.5e-06 | 1.9e-04 | 9.2e-04 | 6.5e-04 | 1.77 | 27.55 |
| 1°, rotated 0.25° | 2.6e-07 | 5.5e-05 | 1.2e-05 | 1.9e-04 | 6.89 | 44.01 |
| rotated 0.25°, 1° | 4.5e-09 | 3.5e-06 | 1.9e-08 | 1.2e-05 | 13.25 | 102.05 |

| Source, target | Mean error: `distance` | CDO's `gendis` | `gaussian` | Seconds: `distance` | CDO | `gaussian` | CDO again |
| --- | --- | --- | --- | --- | --- | --- | --- |
| MOM6, ICON | 1.3e-03 | 1.3e-03 | 1.6e-03 | 3.76 | 0.81 | 1.38 | 0.21 |
| NEMO, T63 | 1.8e-03 | 1.8e-03 | 2.3e-03 | 0.73 | 0.11 | 0.75 | 0.11 |
| POP, CAM | 4.9e-03 | 4.9e-03 | 6.0e-03 | 0.65 | 0.05 | 0.75 | 0.07 |
| ne30, MPAS | 2.5e-03 | 2.5e-03 | 4.0e-03 | 0.71 | 0.06 | 0.68 | 0.07 |
| FESOM, C48 | 1.0e-02 | 1.0e-02 | 1.1e-02 | 0.65 | 0.07 | 1.18 | 0.12 |
| 1°, Antarctic | 7.1e-04 | 7.1e-04 | 7.4e-04 | 1.26 | 0.10 | 1.41 | 0.16 |
| T63, 1° | 2.7e-03 | 2.7e-03 | 3.9e-03 | 0.79 | 0.12 | 0.83 | 0.12 |
| 1°, rotated 0.25° | 1.4e-03 | 1.4e-03 | 2.1e-03 | 14.15 | 2.74 | 9.93 | 1.81 |
| rotated 0.25°, 1° | 3.4e-04 | 3.4e-04 | 5.1e-04 | 2.49 | 0.57 | 2.19 | 0.50 |

`patch` meets the aim. `distance` has CDO's errors, but **it and `gaussian` miss the aim by far.** On the real grids, about 0.6 s is the start of
Python, SciPy and netCDF, which alone is three to ten times CDO's whole command. For a million targets, `weights` takes 2.5 s: 0.7 for the
overlaps that say which cells are covered, 0.9 in the tree's search, and the rest in numpy. The command also reads, checks and writes
all corners. The search alone is half of CDO's time, so the aim needs a native search, and C is at its limit of lines. In a run, each shard
plans only its own cells, once.

Neither peer writes a Gaussian map, and ESMF has none by distance. CDO's `remapknn,weighted=gauss` remaps a field, but was stopped after ten minutes on
the first pair. So `gaussian` is timed against `gendis`, which makes the same search.

## Other inputs

A model tested these against dense matrices in numpy, and found no wrong value.

- 80 runs of real brokers and ranks, on random uneven grids: `conserve`, `spread` and fluxes, with `between` or monthly means and sums, units,
  levels, float32 and invalid cells. In most, a broker was killed or paused, or a rank was killed and restarted.
- 121 pairs of real grids, in one process: the totals were kept to 1e-11, with the same bits on two splits.
