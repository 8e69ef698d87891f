# A month's count was put every day

`values31/07`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** After `cdo monsum`, a second variable with no units was interpolated.

**Cause.** The fix of clients30/06 took it for a share that xarray had merged in.

**Fix.** With no units, or `1`, the sum in the history is its own.

**Cost.** A share in those units that xarray merged behind a sum is a total again, until that sum leaves the history.

**Test.** tests/bindings/test_totals_and_means.py, `test_a_count_that_cdo_summed_is_a_total_in_any_place_of_its_file`.
