# Equal grids did not copy every bit

`values/06`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** `conservative2` was off by 1e-13, and `nearest` gave a polar row its first column's value.

**Cause.** An overlap that is the whole cell had a rounding error for its offset. A tie went to the lowest index, even
if the cell itself was among the tied.

**Fix.** Such an offset is 0, and the cell itself wins a tie.

**Cost.** None to speak of. The last bits of `conservative2` change wherever a source lies wholly in a target.

**Test.** `tests/plan/test_poles_bands_and_seams.py`, for all four methods and both kinds of grid.
