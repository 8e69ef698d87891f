# A climatology of weekly snapshots was twelve days late

`values7/04`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** `cdo setyear,1990 -ymonmean` of weekly snapshots stood at each month's last one.

**Cause.** The fix of `clients6/06` wanted every date to be the 28th or later.

**Fix.** Any date past the middle of its month counts. If the days also vary, other than as months' ends do, no single snapshot explains them, and the
records are means of their calendar months. Otherwise the file needs `--stamped`.

**Cost.** CDO's climatology of one snapshot on, say, the 20th needs `--stamped middle`.

**Test.** `test_monthly_means_of_weekly_snapshots_stand_for_their_months`.
