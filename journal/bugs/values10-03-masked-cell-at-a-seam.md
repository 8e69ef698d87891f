# A masked cell took a sliver from across the seam

`values10/03`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** Between equal grids in single precision, a last column that only the producer masks was read as valid.

**Cause.** The fix of `clients9/12` dropped slivers only from a cell that had itself as a source.

**Fix.** Between equal rectilinear grids a column takes no other column, unless it passes the turn by more than rounding.

**Cost.** None. Polygons, and grids that share only their columns, keep the sliver: see `clients9/12`.

**Test.** `test_a_last_column_that_the_producer_masks_is_missing`.
