# A part of a month made every put a month stale

`clients30/02`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** After `cdo monmean` of values at noon up to 1 May, February's put was January's mean.

**Cause.** The shortest record was taken for the period, so no bounds were widened, and each month began at noon.

**Fix.** The longest counts. Records begin with the month, day or hour that lies in every gap. That also mends `cdo
yearmean` of mid-month values, and a mean that lacks its first stamp.

**Cost.** Such runs get other values.

**Test.** tests/bindings/test_totals_and_means.py, `test_a_part_of_a_period_shifts_no_other_held_mean`.
