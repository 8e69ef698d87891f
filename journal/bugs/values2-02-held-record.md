# A held record was refused where a forecast's spacing grows

`values2/02`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** With hourly and then three-hourly records, the put at 05:00 of the record of 03:00 was refused.

**Cause.** The fix of `clients/13` let a record be held only for the longest spacing so far.

**Fix.** A record may be held for less than four times that spacing, if the spacing is under five days. At the time of
the put, a wider spacing cannot be told from the end of the file, so this is a compromise: it covers 1, 3, 6 and 12
hours in turn, and missing records. The test of `clients/13` pinned the refusal of a put that is right in this case. It
now pins the new hour, 06:00 in place of 04:00.

**Cost.** A model that runs past the end of its file is refused two records later. A spacing that grows more than
fourfold at once is still refused.

**Test.** tests/bindings/test_forecasts_and_means.py.

**A later fix.** A second reader objected that the loosened test let two stale puts pass. A forecast widens only to 1, 3,
6 or 12 hours, from a record on a multiple of the new spacing. So only such a record may be held longer, up to sixfold.
A file that ends at 23:00, 21:00 or 18:00, or a daily one, is refused after one spacing again, and the test of
`clients/13` is back at 04:00. An hourly forecast may now become six-hourly. A record that is held across a missing one
is refused, with the advice of `.drop_vars`. Test: tests/bindings/test_each_record_as_meant.py.

**What is left.** A file that ends on such an hour is refused up to twelve hours late. Until then its puts are the very
same as a forecast's, so no check at the put can refuse one and take the other.

**Undone.** That later fix refused right programs. See `values3-02-record-held-for-a-day.md`.

**The rule that stands: one spacing.** No rule can take every right put and refuse every stale one. Records of 0, 1, 2 and 3 h give
the same puts up to 05:00, whether the next is of 6 h or the file has ended, and a selected record keeps no link to its time axis.
Three thresholds each got some of both wrong. So the doubt is now refused: a record may lie as far from its put as from the record
before it, which is what 0.4.0's manual says. Only the calendar's slack is left, and is now at most three days.

It costs a forecast that gets sparser a `.drop_vars("time")`, which the message names, and the refused put can be made again.
Test: `test_a_record_that_is_over_a_spacing_old_is_put_only_without_its_date`. It replaces the tests that let a record be held longer, and
the test of `clients/13` is back at 04:00. A date that never moves in a rank's life is still not checked: it is also that of a constant field.

**Open again, as a refusal.** A second reader (a model) found the tests of the rule of one spacing stricter on stale puts, and
noted that it refuses this bug's right programs again. The README lists that, and the changelog has the upgrade step.
The input is ambiguous, and the refusal names its remedy, so this is no longer counted as a bug.
