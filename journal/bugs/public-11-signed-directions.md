# A steady direction of -20 was put as 340 between records

`public/11`

**Found by** an independent tester (a model) of inputs made from public bug reports.

**How it showed.** The daily mean was 160.

**Cause.** Interpolation always wrapped into 0 to 360.

**Fix.** Only a cell whose short way passes the end of its range is wrapped, and into the range that its two ends use.

**Cost.** Two more passes over a direction's values.

**Test.** tests/bindings/test_totals_and_means.py, `test_a_direction_goes_the_short_way_in_its_own_range`.
