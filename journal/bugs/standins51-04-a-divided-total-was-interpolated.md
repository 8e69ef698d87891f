# A quarter of a daily total was interpolated

`standins51/04`

**Found by** an independent tester (a model) of the changes to the stand-in.

**How it showed.** After `cdo divc,4 -settime,12:00:00 -daysum`, one day's rain spread into the days beside it. With bounds it was held.

**Cause.** For records with no bounds, a sum that was divided by a count was always a mean.

**Fix.** An amount over a day or less stays a total, as it does with bounds. That holds for the first variable of a file that CDO
wrote last. Any other is still taken for a mean.

**Cost.** Such a file is refused for an output whose period is not that of the parts.

**Test.** `test_a_divided_total_is_held_though_it_was_dated_anew`,
in tests/bindings/test_totals_and_means.py. It was seen to fail without the fix.
