# A fraction was read-only on a rank without cells

`methods/07`

**Found by** an independent tester (a model) of regridding and combining.

**How it showed.** Changing it raised on that rank alone.

**Cause.** `np.tile` does not copy an empty array.

**Fix.** `repeat` does.

**Cost.** None to speak of.

**Test.** tests/runs/test_values_of_methods.py, `test_a_rank_without_cells_may_change_a_fraction`.
