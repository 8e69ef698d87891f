# Held daily means of output from 01:00 were refused

`values31/05`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** A run from the first midnight was said to begin before its files.

**Cause.** The fix of clients30/01 extended every mean to the start of its day but the first.

**Fix.** The first is extended too, if it lacks at most one stamp.

**Cost.** None.

**Test.** tests/bindings/test_totals_and_means.py, `test_a_held_mean_may_lack_the_stamp_of_the_first_midnight`.
