# A short first day shifted every held mean

`clients30/01`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** After `cdo daymean` of 6-hourly output that began at 06:00, each day's mean was put from 18:00 of the
day before.

**Cause.** It came from the fix of archive/15, which took the first record's first stamp for every record's offset from
midnight.

**Fix.** Only the gaps between records say where periods begin. See forcing/intervals.py.

**Cost.** None.

**Test.** tests/bindings/test_totals_and_means.py, `test_a_part_of_a_period_shifts_no_other_held_mean`.
