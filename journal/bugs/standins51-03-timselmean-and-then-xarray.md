# Means that xarray had interpolated were still taken for means

`standins51/03`

**Found by** an independent tester (a model) of the changes to the stand-in. It was a regression of the fix for
`timselmean` (`clients40/04`).

**How it showed.** Daily means of `cdo timselmean,24`, which xarray had interpolated to every 6 hours, were taken for 6-hourly means.

**Cause.** The history does not give the period of `timselmean`, so any spacing fitted it.

**Fix.** The change was [undone](standins52-guesses-that-were-undone.md), after a narrower one had failed too.

**Cost.** The bug that it had fixed is open again.

**Test.** `test_means_of_a_number_of_records_may_have_been_interpolated_by_xarray`,
in tests/bindings/test_totals_and_means.py. It was seen to fail without the fix.
