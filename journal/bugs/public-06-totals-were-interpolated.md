# The stand-in interpolated totals

`public/06`

**Found by** an independent tester (a model) of inputs made from public bug reports.

**How it showed.** 140 mm arrived as 188.

**Cause.** Only classes were always held.

**Fix.** Totals are too. `forcing/totals.py` says what one is, for holding and refusing alike.

**Cost.** Such runs get other values.

**Test.** tests/bindings/test_totals_and_means.py, `test_each_total_is_put_whole`.
