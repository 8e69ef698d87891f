# Computed weights differ from OASIS's in some cells

`oasis/02`

**Found by** a developer (a model), by comparison with OASIS3-MCT 5.2.

**How it showed.** This is K25, and it is still open in part. From a reduced grid of 10° with a fifth of it masked,
`BICUBIC`'s mean error was 0.0205, and OASIS's 0.0054. `BILINEAR` differed in 460 of 1,800 cells.

**Cause.** Beside land we fell back to the four centres round the target.

**Fix.** `BICUBIC` lowers its order row by row, and its mean error is 0.0055. `BILINEAR` takes the four nearest in the
two rows, and differs in 51 cells. The outer rows still differ, where our error with no land is the smaller one; so do a
few coastal cells, ties, seams and curved edges. We did not try to match those.

**Cost.** None.

**Test.** `test_bicubic_from_the_outer_rows_of_a_reduced_grid_is_as_in_oasis`, in
`tests/known_issues/test_oasis_weights.py`.
It is expected to fail. The fix has `test_the_coasts_of_a_reduced_grid_are_as_accurate_as_under_oasis`.
