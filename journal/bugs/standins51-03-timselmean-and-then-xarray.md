# Means that xarray had interpolated were still taken for means

`standins51/03`

**Found by** an independent tester (a model) of the changes to the stand-in. It was a regression of the fix for
`timselmean` (`clients40/04`).

**How it showed.** Daily means of `cdo timselmean,24`, which xarray had interpolated to every 6 hours, were taken for 6-hourly means.

**Cause.** The history does not give the period of `timselmean`, so any spacing fitted it.

**Fix.** It counts only for the first variable of a file that xarray has not written since.

**Cost.** Such means in a later variable, or that xarray only copied, pass for snapshots, as in 0.6.0. If CDO has written the interpolated file again, the
stand-in asks for `--stamped`, and `instant` is the answer.

**Test.** `test_means_of_a_number_of_records_may_have_been_interpolated_by_xarray`,
in tests/bindings/test_totals_and_means.py. It was seen to fail without the fix.
