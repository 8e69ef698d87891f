# True monthly totals were taken for means

`values31/06`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** `cdo monmean -muldpm` and `mulc,30.4 -monmean` were refused.

**Cause.** The fix of clients30/03 let only a later, whole factor excuse a mean.

**Fix.** So does a factor, before or after it, within 7% of the number of hours, 3, 6 or 12 hours, days or
months in the mean's period.

**Cost.** A mean that had such a factor for another reason passes for a total, as in 0.6.0.

**Test.** tests/bindings/test_totals_and_means.py, `TOTALS`.
