# Computed weights differ from OASIS's in some cells

`oasis/02`

**Found by** a developer (a model), by comparison with OASIS3-MCT 5.2.

**How it showed.** This is K25. From a reduced grid of 10° with a fifth of it masked,
`BICUBIC`'s mean error was 0.0205, and OASIS's 0.0054. `BILINEAR` differed in 460 of 1,800 cells.

**Cause.** Beside land we fell back to the four centres round the target.

**Fix.** `BICUBIC` lowers its order row by row, and its mean error is 0.0055. `BILINEAR` takes the four nearest in the
two rows, and differs in 51 cells. Later, `BICUBIC` was given OASIS's outer rows too: three rows beside an edge, and two beyond it. On that grid all
1,800 cells then equal OASIS's to 1e-10, with land and without.

`BILINEAR` still differs between the two northernmost rows, where OASIS takes the first cell's address for "outside" and
falls back to neighbours. Our mean error there is 0.0019, and OASIS's 0.0035, so that slip is not copied. Ties, seams and
curved edges differ too, and we did not try to match those.

**Cost.** Beyond the outer rows `BICUBIC` now extrapolates, by at most their distance. At first it had no bound, and
from a region north of 50° values between 0 and 1 gave ±110 near the south pole. What OASIS gives there was not compared.

**Test.** tests/oasis/test_weights_of_odd_grids.py, `test_bicubic_from_the_outer_rows_of_a_reduced_grid_is_as_in_oasis` and
`test_the_coasts_of_a_reduced_grid_are_as_accurate_as_under_oasis`.
