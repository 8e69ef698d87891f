# A stale record was put for days

`values5/06`

**Found by** an independent tester (a model) of the fixes to values and files. A second reader also objected that the fix of `values3/02` had loosened a test.

**How it showed.** With a file that began daily and ended hourly, 143 puts past its end were taken.

**Cause.** A record could be held for six times the longest spacing so far.

**Fix.** It may be held for under four times the last spacing, or else for the longest. The test of `clients/13` is back at 06:00.

**Cost.** An hourly series that becomes six-hourly at once is refused, with the advice of `.drop_vars`. Its test now says so.

**What is left.** In the script 24 stale puts are still taken. They are the same as those of a series that turns daily again.

**Test.** `test_how_long_a_record_is_held_goes_by_the_last_spacing`, and one of an hourly record that is held for four hours, which has become a case of
`test_a_record_that_is_over_a_spacing_old_is_put_only_without_its_date`.

**A second reading.** A developer (a model) who had not written the changes found `test_a_date_that_has_moved_may_not_stay_behind` weaker than its first form: it lets the stale puts of 04:00 and 05:00 pass. Those puts are the same as a right program's whose spacing grows, so the first form refused right input, and the difference is an open bug with its expected failure. The test of the hourly record is not as strict as the test that it replaced, but its opposite: the same right forecast, hourly and then six-hourly, which 0.4.0 took, must now be refused. The refusal is loud and is in the changelog, but the test pins a cost, not a promise, and none shows that its advice works on that series.

**Replaced** by a rule of one spacing, which takes none of those 24 but the first. See `values2-02-held-record.md`.

**Refusing the first stale put was built, and undone** (paths/records-due-by-their-age.patch). The next record was due one
spacing later, at the age at which the last three were first put. An independent tester (a model) of that change found
that it refused months selected by `nearest` on 14 February, and by `bfill` on 31 January (`values31/01`). It also refused a
series that lacks one record. Up to that put, such a series is the same as one that has ended, so no rule serves both.
Test: `test_monthly_records_may_be_selected_from_either_side`.

**No fix is possible** for a date that never moves. A state that began as `file.isel(time=0)`, and a constant such as ERA5's
orography, keep their date for good. The second's puts are byte for byte those of a model that forgot to advance its record.
Both expected failures are in tests/known_issues/test_values.py.

**The first stale put is now refused** where all earlier puts had their own dates: see [the rule](../masks-in-out.md#a-date-that-lags).
