# A quarter of a daily total was interpolated

**Since 0.8.0**, what was left open here is ended: see [Asking about stale labels](../asking-about-stale-labels.md). The rest of this file describes 0.7.0.

`standins51/04`

**Found by** an independent tester (a model) of the changes to the stand-in.

**How it showed.** After `cdo divc,4 -settime,12:00:00 -daysum`, one day's rain spread into the days beside it. With bounds it was held.

**Cause.** For records with no bounds, a sum that was divided by a count was always a mean.

**Tried, and [undone](standins52-guesses-that-were-undone.md).** Keeping it a total if it is an amount. That refused a daily mean of sea level, made the
same way. 0.6.0 interpolates it too. The label `time: sum` avoids it.

**Test.** An expected failure in tests/known_issues/test_histories_of_cdo.py.
