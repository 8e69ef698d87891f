# `conserve = "add"` dropped an integral that no cell could take

**Found by** an independent tester (a model), with random grids and masks against numpy.

**How it showed.** The integral was 0 and not 58, with no error. The field's own map had no valid source for any cell, while the
conservative one had: through `strays`, or where `nearest` passes over the only valid cells.

**Cause.** With no area to add it to, the constant was 0. `scale` refused, and advised `add`.

**Fix.** Both raise `OutOfRange`, unless the wanted integral is 0 too.

**Test.** `tests/plan/test_conserve.py`.
