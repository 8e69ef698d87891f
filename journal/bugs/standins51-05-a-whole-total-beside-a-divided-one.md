# A whole total was put four times, beside one that was divided

`standins51/05`

**Found by** an independent tester (a model) of the changes to the stand-in. It was a regression of the fix for
`cdo -divc,4 -daysum`.

**How it showed.** xarray added daily totals to a file of quartered ones, and CDO then cut a box. The model got four times the rain.

**Cause.** As for [snapshots](standins51-02-snapshots-added-by-xarray.md), CDO hid that xarray had written the file.

**Fix.** The change was [undone](standins52-guesses-that-were-undone.md), after a narrower one had failed too.

**Cost.** The bug that it had fixed is open again.

**Test.** `test_nor_is_such_a_total_taken_for_a_divided_one`,
in tests/bindings/test_totals_and_means.py. It was seen to fail without the fix.
