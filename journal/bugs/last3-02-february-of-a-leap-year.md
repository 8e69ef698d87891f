# A climatology whose February moved in a leap year was refused

`last3/02`

**Found by** an independent tester (a model) of the last fixes.

**How it showed.** `cdo ymonmean` of monthly means with no bounds, from 2001 to 2004, was refused. 0.4.0 took it.

**Cause.** CDO's bounds then run from the first stamp to the last. They were taken for no bounds only if they were whole
years apart, but a leap year moves February's middle by 12 hours, and its last day by 24.

**Fix.** In monthly records that are dated at their upper bound, two middles of February count as whole years apart, and
so do two last days. That holds whichever year is the leap year, and with a file for each month.

**Cost.** None.

**Test.** `test_a_leap_year_may_move_a_climatologys_february` in tests/bindings/test_each_record_as_meant.py.
