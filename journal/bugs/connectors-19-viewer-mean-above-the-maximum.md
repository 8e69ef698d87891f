# The viewer's mean counted filled cells, but not their area

`connectors/19`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** A map of 280 everywhere had the mean 373.

**Cause.** With `normalize = "cell"` the sum was weighted by area alone.

**Fix.** Cells with no fraction have no weight.

**Cost.** None.

**Test.** `tests/apps/test_viewer_is_truthful.py`, `test_filled_cells_have_no_part_in_the_mean`.
