# Snapshots that CDO had masked were refused as means

`values43/03`

**Found by** an independent tester (a model) of the fixes to merged directions and CDO's history.

**How it showed.** Snapshots with no bounds were refused after `cdo ifthen mask.nc -sub s.nc -daymean t.nc`, or
`ifthen -gtc,0 -daymean ice.nc s.nc`. 0.6.0 put them rightly.

**Cause.** With `ifthen` in a command, the statistics of all its operands counted, the mask's too.

**Fix.** `ifthen` or `ifnotthen` and its mask are taken out of the command, and the rest is read as any other.

**Cost.** None.

**Test.** `test_other_records_with_no_bounds_stay_snapshots` and `test_masked_means_are_asked_about`, in
tests/bindings/test_totals_and_means.py. Seen to fail without the fix.

**Left open,** with [`clients40/04`](clients40-04-means-dated-anew.md): `mul mask.nc -setday,1 -monmean` passes for snapshots,
as under 0.6.0. The history does not tell a mask from snapshots that are scaled by a mean. Counting the second operand was
tried, and [refused right files](values41-03-snapshots-refused-as-means.md).
