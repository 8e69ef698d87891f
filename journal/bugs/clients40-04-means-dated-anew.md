# Means that CDO had dated anew came early

**Since 0.8.0**, what was left open here is ended: see [Asking about stale labels](../asking-about-stale-labels.md). The rest of this file describes 0.7.0.

`clients40/04`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** After `cdo setday,1 -monmean`, each mean was put as a snapshot, 15 days early.

**Cause.** CDO then writes no bounds and no `cell_methods`, and the history was read only for records with bounds.

**Fix.** It is read without them too, if its last statistic has the records' own spacing and no `inttime` follows. The stand-in
then asks for `--stamped`, unless the records are dated in the middle. Totals, and means of totals, had the same gap.

**Cost.** Such a file needs `--stamped`. If it is dated mid-month, its means now stand at the months' exact middles, and are held from their starts.

**Test.** `test_means_that_cdo_has_dated_anew_are_asked_about` and `test_its_totals_are_known_without_bounds_too`, in
tests/bindings/test_totals_and_means.py. Both were seen to fail without the fix.

## Left open

Means and sums that say `time: point` pass for snapshots, as do those of `timselmean`. A fix for both was built and
[undone](standins52-guesses-that-were-undone.md). So do means that were
[the second operand of `mul`](values43-03-cdo-history-with-a-mask.md). All have expected failures in tests/known_issues/test_histories_of_cdo.py.
