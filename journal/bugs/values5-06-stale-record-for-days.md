# A stale record was put for days

`values5/06`

**Found by** an independent tester (a model) of the fixes to values and files. A second reader also objected that the fix of `values3/02` had loosened a test.

**How it showed.** With a file that began daily and ended hourly, 143 puts past its end were taken.

**Cause.** A record could be held for six times the longest spacing so far.

**Fix.** It may be held for under four times the last spacing, or else for the longest. The test of `clients/13` is back at 06:00.

**Cost.** An hourly series that becomes six-hourly at once is refused, with the advice of `.drop_vars`. Its test now says so.

**What is left.** In the script 24 stale puts are still taken. They are the same as those of a series that turns daily again.

**Test.** `test_how_long_a_record_is_held_goes_by_the_last_spacing`, `test_an_hourly_record_is_not_held_for_four_hours`.

**Replaced** by a rule of one spacing, which takes none of those 24 but the first. See `values2-02-held-record.md`.
