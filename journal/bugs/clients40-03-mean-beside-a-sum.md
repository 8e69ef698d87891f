# A mean that xarray had merged with a sum was taken for a total

`clients40/03`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** Ice cover that said `time: mean` was held, half a day off, or refused for a 6-hourly output. 0.6.0 was right.

**Cause.** CDO's sums keep the label of what went in, so an earlier fix let the history overrule a label. But xarray's merge keeps
its first file's history, and does not say that it merged.

**Fix.** A file that calls its first variable a sum, and this one a mean, has told them apart. If xarray wrote it, as its
coordinates' `_FillValue` shows, the label stands. Otherwise CDO may have summed both, and an amount is asked about, as after `cdo merge`.

**Cost.** A total that was labelled a mean, summed beside an unlabelled one, and then rewritten by xarray, is a mean, as under 0.6.0.

**Test.** `test_a_mean_that_xarray_has_merged_with_a_sum_is_a_mean`, and the test after it, in tests/bindings/test_totals_and_means.py.
Both were seen to fail without the fix.

**Left.** In the other order, the rain is refused as a mean of sums, with a remedy. That file is the same as one whose
variables CDO averaged together, and whose rain is 24 times too small.
