# A budget counted cells that were filled from the nearest source

`values/15`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** Under `"cell"`, `received` was twice `sent` with `fill = "nearest"`, and equal to it with a number.

**Cause.** Every unmasked cell counted, and the number is written after the budget.

**Fix.** Only a cell with a fraction counts, so `sent` less `received` is what was lost.

**Cost.** A budget under `"cell"` now needs the fractions too.

**Test.** `tests/runs/test_budgets_close.py`.
