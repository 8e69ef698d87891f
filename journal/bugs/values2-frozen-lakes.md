# Frozen lakes passed for zeros over land

A lead of the tester of `values2`.

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A sea surface temperature in degC was refused if many cells were exactly 0 in one winter record.

**Cause.** The fix of `clients1/01` looks at records all through the series, each by itself.

**What failed.** A cell was excused if it had another value in one of five records of the same file. A tester of that
fix then showed `last3/04`: land that is filled in for some records and 0 in others was put as data. A wrong answer is
worse than a refusal, so the fix was undone.

**Why nothing can tell them apart.** A winter with zeros and a summer with values in the same cells is, number for
number, `last3/04`. Marked cells in the same record prove nothing either: NEMO and CICE mark the blocks that they leave
out, and write 0 over the other land. Nor does cold water beside the zeros, in an Arctic region.

**Fix.** The file is still refused, but the error now names this cause, and what to do: without a `standard_name`, zeros
in degC or of salinity are data. Before, its only advice would have hidden the lakes.

**Test.** `test_frozen_lakes_are_refused_and_the_advice_is_right`, and for `last3/04`,
`test_zeros_over_land_are_refused_though_other_records_have_it_filled_in`.
