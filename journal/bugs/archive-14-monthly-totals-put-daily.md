# Monthly totals were put every day

`archive/14`

**Found by** an independent tester (a model) of the archive and forcing files.

**How it showed.** With `time: mean within days time: sum over days`, 31 mm arrived as 961.

**Cause.** The first method for time was taken.

**Fix.** The last statistic counts, leaving out one over years. A climatology of hours takes the one within days. A mean
of daily totals is a day's total. GRIB's `accum` is a sum, and so is what CDO's history shows to be one, unless a merge
came after it.

**Cost.** A mean that still has such a label is refused until that is corrected.

**Test.** tests/bindings/test_totals_and_means.py, `test_or_it_is_refused` and its neighbours.
