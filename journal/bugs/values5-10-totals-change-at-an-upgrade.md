# Totals changed at an upgrade with no word

`values5/10`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A run of 0.4.0 got all its river water through a map of CDO to a masked grid. Resumed, it lost a fifth.

**Cause.** The fix of `values4/02` no longer divides by CDO's source areas, which leave out masked targets.

**Fix.** Such an input now warns at its ranks, and says how to keep the water. The values are a new run's. Keeping the old
plan would keep `values4/02`, where a rim got up to 100 times its due.

**Cost.** The warning comes in each later job, and also where no target is masked.

**Test.** `test_totals_through_a_map_of_cdo_do_not_change_in_silence`.
