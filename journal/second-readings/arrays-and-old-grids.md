# Second reading: masks, dates, replayed budgets, shared connections and old grids

No fault test's limit, timing, workload or seed was changed.

| Test that was changed or deleted | Verdict |
| --- | --- |
| Three expected failures of masks, now in `test_masks_in_out.py` | Stricter: each case checks the refusal, that nothing changed, and the right values after the remedy |
| Slices and `array[...]` became pairs in `test_arrays_as_meant.py` | As strict. The same values and masks are compared |
| `test_views_of_masked_arrays.py`, deleted | Its slice is refused by design. Its other half, a maskless array with a named row, had no successor, and is restored |
| Dates that are refused one put earlier | Stricter. But no test crossed a restart, after which a stale record passed. That is mended and tested |
| Budgets of replays, now in `test_replayed_budgets.py` | Stricter on totals. Two cases that 0.7.0 got right had become `DataLost`, and are mended: see [older recordings](../replayed-budgets.md) |
| `test_a_cell_that_another_rank_repeats_counts_once`, deleted | Weaker in one respect. Each rank's share is now checked only under a launcher that gives its size. With none, rank 0 gets the total, as the manual says |
| A mean that a rewind opens again | Stricter: three hindrances are added, and the old cases are unchanged |
| Two expected failures of old grids, now tests of a refusal | As strict: each checks the refusal, and the values after the remedy. A restarted reader got past its refusal, which is mended and tested |
| Four tests of stored grids that now give `--keep-old-grid` | Their values are compared as before. None showed that the option was needed, so the one of 0.3.0's job now first runs without it |

## What else was tried, and found right

- 70 direct inputs of 2 MB packets from two ranks, and 120 shorter ones from three, with a coupling back, reads in changing order and a limit of 1,024 files. Two
  producer ranks and the reader were killed in mid-step. Every value was right, no get took over 4 s, and the reader had at most 79 open files.
- A Fortran model under `mpirun`, on a grid with wrapped columns and a fold, with and without a halo. Its recordings by 0.7.0 and by this release were replayed
  on three, two and one ranks. Every total was the run's, but for one `DataLost`: 0.7.0's recording with no halo, on two ranks.
- 23 masked arrays from netCDF4, xarray and numpy as `out`, also under a trace function, `pdb`, `cProfile` and `tracemalloc`. None was refused.
