# Snapshots that xarray had added were taken for CDO's means

`standins51/02`

**Found by** an independent tester (a model) of the changes to the stand-in. It was a regression of the fix for
means of labelled snapshots (`clients40/04`).

**How it showed.** xarray added snapshots that said `time: point` to daily means, and CDO then cut a box. They came 12 hours late.

**Cause.** xarray writes no line of history, and is known only by its coordinates' fill values, which CDO drops.

**Fix.** The change was [undone](standins52-guesses-that-were-undone.md), after a narrower one had failed too.

**Cost.** The bug that it had fixed is open again.

**Test.** `test_snapshots_that_xarray_may_have_added_stay_so_after_cdo`,
in tests/bindings/test_totals_and_means.py. It was seen to fail without the fix.
