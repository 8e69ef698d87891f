# A forecast with a file for each record was refused

`values2/08`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** The change from hourly to three-hourly files was called a gap.

**Cause.** The fix of `known/21` believed a new frequency only from a step inside a file.

**Fix.** If no file has two records, six long steps in a row at an end of the series show a new frequency.

**Cost.** Six or more evenly missing files at an end of such a series pass for a new frequency. A real one with fewer
steps needs `--max-gap`.

**Test.** tests/bindings/test_forecasts_and_means.py.

**Later.** Only a forecast's spacings are now believed: see `known/21`. This bug's tests had steps of one and three days,
and now have the script's one and three hours.

**Closed.** Going from one hour to three no longer makes a series a forecast: see `known/21`.
