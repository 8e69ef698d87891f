# CDO's mean of totals was put as their sum

`values21/07`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** `cdo daymean` of 6-hourly totals was put as each day's total, which is four times as much. So it was
in 0.6.0.

**Cause.** CDO keeps the label `time: sum`, and gives the record the bounds of the whole day.

**Fix.** It is refused if the history shows the mean, unless the units are a rate's, or the history also has a
multiplication, which may have made the mean a total again.

**Cost.** A mean over just one total each is refused too, with the remedy.

**Test.** tests/bindings/test_totals_and_means.py, `test_cdos_mean_of_totals_is_not_taken_for_their_sum`.
