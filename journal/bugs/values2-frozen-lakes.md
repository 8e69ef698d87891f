# Frozen lakes passed for zeros over land

A lead of the tester of `values2`.

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A sea surface temperature in degC was refused if many cells were exactly 0 in one winter record.

**Cause.** The fix of `clients1/01` looks at records all through the series, each by itself.

**What failed.** A cell was excused if it had another value in one of five records of the same file. A tester of that
fix then showed `last3/04`: land that is filled in for some records and 0 in others was put as data. A wrong answer is
worse than a refusal, so the fix was undone, and this bug is open.

**Test.** `tests/known_issues/test_forecasts_and_means.py` shows the refusal. For `last3/04`,
`test_zeros_over_land_are_refused_though_other_records_have_it_filled_in` replaces the test of the undone fix.
