# `patch` flattened a slope at a row on the pole

`public/05`

**Found by** an independent tester (a model) of inputs made from public bug reports.

**How it showed.** It was off by 0.33 hPa where `bilinear` was off by 0.002.

**Cause.** The opposite cell was sought in the pole's own row, whose centres coincide, so the fit was one-sided and
damped.

**Fix.** Such a cell takes the opposite cell's neighbours. Neighbours at its own centre are left out of the fit. Being
half a cell, its quadratic is followed twice as far.

**Cost.** Values within one row of such a pole change.

**Test.** tests/runs/test_values_of_methods.py, `test_patch_keeps_a_slope_across_a_row_on_the_pole`.

**Wrong guesses.** The first change alone gave 0.35, since the coinciding neighbours took nearly all the weight. The
first two gave 0.012.
