# A rank with no cells died in its budget

`values/04`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** `get` raised IndexError at the first read with an invalid cell.

**Cause.** The counts of a frame with no rows were shaped as if it had no masks.

**Fix.** Such a frame's fractions are empty.

**Cost.** None.

**Test.** `tests/runs/test_budgets_close.py`.
