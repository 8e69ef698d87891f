# A whole total was put four times, beside one that was divided

`standins51/05`

**Found by** an independent tester (a model) of the changes to the stand-in. It was a regression of the fix for
`cdo -divc,4 -daysum`.

**How it showed.** xarray added daily totals to a file of quartered ones, and CDO then cut a box. The model got four times the rain.

**Cause.** As for [snapshots](standins51-02-snapshots-added-by-xarray.md), CDO hid that xarray had written the file.

**Fix.** The same rule says whether the variable went through the sum and its division. Otherwise it is refused.

**Cost.** A divided total in a later variable, or in a file that xarray wrote last, is refused, as in 0.6.0.

**Test.** `test_nor_is_such_a_total_taken_for_a_divided_one`,
in tests/bindings/test_totals_and_means.py. It was seen to fail without the fix.
