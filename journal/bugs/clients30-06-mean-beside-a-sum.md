# A temperature beside CDO's sums was taken for a total

`clients30/06`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** After `xarray.merge` of monthly rain and temperature, the temperature was held or refused.

**Cause.** It came from the fix of archive/14, which took a sum in the history for every variable's. xarray keeps the
first file's history, and adds nothing.

**Fix.** The sum is not that of a later variable whose units are a temperature, pressure, salinity or share.

**Cost.** Degree days that are not a file's first variable need the label `time: sum`.

**Test.** tests/bindings/test_totals_and_means.py, `test_a_sum_before_a_merge_may_be_of_another_variable`.

A share must be in `%` or the like: see `values31/07`.
