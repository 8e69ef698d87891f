# A total was not copied between equal reduced grids

`methods/09`

**Found by** an independent tester (a model) of regridding and combining.

**How it showed.** Cells on the seam differed by 1.5e-14.

**Cause.** A total's overlaps are always clipped, and a cell's with itself need not come to 1.

**Fix.** A target with a source's very corners takes it whole, if its row is within 1e-12 of that. A grid that overlaps
itself by rounding still keeps its total.

**Cost.** Those last bits change.

**Test.** tests/runs/test_values_of_methods.py, `test_a_total_is_copied_between_equal_reduced_grids`.

**A wrong guess.** The rule for other fields did not serve, since it leaves a row of one entry alone.
