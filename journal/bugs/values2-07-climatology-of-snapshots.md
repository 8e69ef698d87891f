# A CDO climatology of snapshots was half a month late

`values2/07`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** With `cdo ymonmean` of daily values that have no `cell_methods`, day 100 read 85.

**Cause.** CDO dates each month by its last record and adds no `cell_methods`, so the record stayed at its stamp.

**Fix.** A record whose bounds had to be folded into one cycle is a mean, and stands at their middle. So is one with
CF's `climatology` bounds and no method.

**Cost.** None.

**Test.** tests/bindings/test_forecasts_and_means.py.
