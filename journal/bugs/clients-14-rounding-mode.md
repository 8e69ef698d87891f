# The model's rounding mode changed second-order, vector and merged values

`clients/14`

**Found by** an independent tester (a model) of the clients.

**How it showed.** After `fesetround(FE_UPWARD)`, their last bits differed.

**Cause.** Only the kernels entered the standard mode, and these steps are in numpy.

**Fix.** `in_standard_mode` calls a function in that mode. It covers stages, budgets, fractions, merges and the
expressions that a producer works out.

**Cost.** One more call for each. A plain get has none.

**Test.** `tests/runs/test_floating_point_mode_in_numpy.py`, which also flushes tiny numbers to zero.
