# A mask of wet days passed for the weights of a mean

`standins53/02`

**Found by** an independent tester (a model) of the mends to the stand-in. It came with
[the fix for weighted means](a-sum-divided-into-a-mean.md). 0.6.0, which did not read the history, did the same.

**How it showed.** After `cdo div -daysum r.nc -gec,1 -daysum r.nc`, which makes dry days missing, a day's 72 mm came as 60.5 in a daily
output and as 278 in a 6-hourly one. The job exited with 0.

**Cause.** A second `daysum` anywhere in the division counted as the sum of the weights.

**Fix.** A sum that went into a comparison does not count, since that gives only 0 or 1. A sum *of* comparisons, as in a mean over wet
hours, still does.

**Cost.** None.

**Test.** Two cases of `test_other_divisions_leave_it_a_total`, in tests/bindings/test_totals_and_means.py. Both were seen to fail without
the fix. A case of `test_a_sum_that_was_divided_into_a_mean_is_one` guards the mean over wet records.
