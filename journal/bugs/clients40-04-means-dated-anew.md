# Means that CDO had dated anew came early

`clients40/04`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** After `cdo setday,1 -monmean`, each mean was put as a snapshot, 15 days early.

**Cause.** CDO then writes no bounds and no `cell_methods`, and the history was read only for records with bounds.

**Fix.** It is read without them too, if its last statistic has the records' own spacing and no `inttime` follows. The stand-in
then asks for `--stamped`, unless the records are dated in the middle. Totals, and means of totals, had the same gap.

**Cost.** Such a file needs `--stamped`. If it is dated mid-month, its means now stand at the months' exact middles, and are held from their starts.

**Test.** `test_means_that_cdo_has_dated_anew_are_asked_about` and `test_its_totals_are_known_without_bounds_too`, in
tests/bindings/test_totals_and_means.py. Both were seen to fail without the fix.

## Means of labelled snapshots, and `timselmean`

These were at first left as snapshots, for fear of [refusing right files](values41-03-snapshots-refused-as-means.md).

**Fix.** CDO copies `time: point` from its input. That label no longer stands if nothing can have set it since the statistic: every
newer line of the history is CDO's, none sets attributes or replaces variables, and xarray did not write the file. `timselmean,N`
counts if N is above 1, it skips no records, and nothing since has selected among them, for its period is then the spacing.

**Tried** on 26 files that CDO 2.1.1 made, before and after. Only means, sums and maxima changed. Snapshots that were merged
with means, masked by them, interpolated from them, or had them subtracted, were put as before.

**Cost.** Such a file needs `--stamped`, also in a run that began without. So does one that a script labelled `time: point` in place
with no line of history, and a "mean" of one snapshot a day. `--stamped instant` gives the old values.

**Test.** `test_so_are_means_of_snapshots_and_of_a_number_of_records`, which was seen to fail without the fix, and
`test_a_label_of_snapshots_stands_where_the_history_leaves_room_for_it`.

**Left open.** If xarray or NCO has written the file since, `time: point` stands: a label that was copied and one that was given
leave the same file. So do means that were [the second operand of `mul`](values43-03-cdo-history-with-a-mask.md). Both have expected
failures in tests/known_issues/test_histories_of_cdo.py.
