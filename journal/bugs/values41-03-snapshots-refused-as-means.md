# Snapshots were refused as means, for CDO's history

`values41/03`

**Found by** an independent tester (a model) of the fixes to directions, merged shares and CDO's history.

**How it showed.** Snapshots with no bounds were refused after `cdo sub s.nc -daymean t.nc`, or after xarray had merged them
with CDO's means, even with `--stamped instant`. So were `setday,15 -monmean` of 6-hourly data, and `setday,1 -divdpm
-monsum`. With `setday,1`, the same 6-hourly data came 0.6 day off.

**Cause.** The fix of `clients40/04` took any statistic in the history for the variable's own, and then treated that guess as
a label. And `setday` leaves each record its clock, so a step of 27.5 days was no month.

**Fix.** Another operand's statistic no longer counts, but after `ifthen`. In a file that xarray wrote, a mean counts only
for the first variable. `--stamped instant` overrules a history, and the message says so. A sum that was then divided by a
count is a mean. A month's step may be off by less than a day.

**Cost.** If xarray rewrote CDO's means, only the first variable is asked about. Alone, a later one passes for snapshots, as
under 0.6.0.

**Test.** In tests/bindings/test_totals_and_means.py, `test_other_records_with_no_bounds_stay_snapshots`,
`test_the_option_overrules_a_history`, and those of divided sums and of clocks. Seen to fail without the fix.
