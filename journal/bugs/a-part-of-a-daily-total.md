# A quarter of a daily total was refused for a 6-hourly output

**Found by** testing (by a model) of the refusal of totals over another period.

**How it showed.** After `cdo -divc,4 -daysum`, the stand-in said that the variable was a sum over 1d.

**Cause.** So its `cell_methods` and its bounds say. Only the history has the division, which could as well be one of units.

**Fix.** The total is put if that division is the only arithmetic since the sum, and its count is just the number of puts in a
record. A power of ten is still taken for a change of units, and a merge since the sum leaves the refusal.

**Cost.** One more look at each file that would have been refused.

**Test.** `test_a_total_that_cdo_divided_into_the_outputs_periods_is_put_in_each`, in tests/bindings/test_totals_and_means.py.
It was seen to fail without the fix.
