# A sum that CDO dated anew passes for snapshots if its input said so

**Since 0.8.0**, what was left open here is ended: see [Asking about stale labels](../asking-about-stale-labels.md). The rest of this file describes 0.7.0.

**Found by** an independent tester (a model) of the mends to the stand-in, who saw that an undone guess had taken this case's test with it.

**How it shows.** After `cdo setday,1 -monsum` of records that say `time: point`, the totals are interpolated, and the job exits with 0.
On a real run, after `settime,00:00:00 -daysum`, a day's 72 mm came as 324 in a 6-hourly output.

**Cause.** CDO copies the label and writes no time bounds. With no bounds the label stands, since it is the only way to say that a
variable which xarray added holds snapshots.

**Tried, and [undone](standins52-guesses-that-were-undone.md).** Letting the history overrule the label. It misread right files.

**Remedy.** Give the totals the `cell_methods` `time: sum`, and `--stamped`. That was tried on a real run.

**Test.** `test_a_sum_of_snapshots_that_was_dated_anew_is_a_total`, an expected failure in tests/known_issues/test_histories_of_cdo.py.
