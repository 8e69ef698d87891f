# A total grew at a seam in single precision

`values10/02`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** Between equal grids, 1000 of an extensive field in the last column arrived as 1000.122.

**Cause.** The fix of `clients9/12` gave that cell a weight of 1, but its area as a source lacks the part past 360°.

**Fix.** Whatever divides by that area has its earlier weights again: extensive fields, `areas = "model"` and map files. Counting the whole column as a source would have changed every such grid's weights.

**Cost.** Those keep the seam's sliver.

**Test.** `test_a_total_in_the_last_column_is_kept`.
