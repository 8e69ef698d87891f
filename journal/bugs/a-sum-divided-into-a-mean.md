# A sum that CDO had divided into a mean was refused as a total

**Found by** an independent tester (a model) of the clients, as a lead, and then shown on files of CDO 2.1.1. It was a regression since
0.6.0, which did not read the history.

**How it showed.** After `cdo div -monsum -mul sst.nc ice.nc -monsum ice.nc`, a weighted mean in kelvin that said `time: mean` was
refused for a daily output as "a sum over 31d". So were `divdpm -monsum` and `divc,30 -monsum`. 0.6.0 interpolated them rightly.

**Cause.** For records with bounds, the history's last statistic overruled the label, whatever had been done since.

**Fix.** The sum counts as a mean if the only arithmetic since, besides offsets and powers of ten, is one division of the data: by the
same sum of something else, or by the days of the month or year. For a state, such as a temperature, any file or count will do.

It holds only for the file's first variable: at first it also made a mean of rain that xarray had added (`standins52/04`, tested by
`test_an_amount_beside_a_weighted_mean_may_be_a_total`).

**Rejected.** Taking every division for an average. Rain that is divided by a mask, or by 3600 for its units, is still a total.
So a weighted mean in metres that was made in several commands is still refused, and the message gives the remedy. So is any such mean
that says `time: sum`, as in 0.6.0.

**Cost.** None.

**Test.** `test_a_sum_that_was_divided_into_a_mean_is_one`, in tests/bindings/test_totals_and_means.py. Ten of its twelve cases were
seen to fail without the fix. `test_other_divisions_leave_it_a_total` guards what it must keep.
