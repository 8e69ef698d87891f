# Totals changed at an upgrade with no word

`values5/10`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A run of 0.4.0 got all its river water through a map of CDO to a masked grid. Resumed, it lost a fifth.

**Cause.** The fix of `values4/02` no longer divides by CDO's source areas, which leave out masked targets.

**Fix.** At first it was only a warning, since the old plan keeps `values4/02`, where a rim got up to 100 times its due.
The input now [keeps that plan](k69-upgrade-loses-totals.md), and that entry has the cost and the test.
