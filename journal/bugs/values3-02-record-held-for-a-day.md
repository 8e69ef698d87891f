# A held record was refused where the spacing grew to a day

`values3/02`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A put of the record in force was refused where six-hourly records became daily, or 29 February was missing.

**Cause.** The second fix of `values2/02` allowed a longer hold only for a list of forecast spacings.

**Fix.** The list is gone. A record may be held for under six times the longest spacing so far. That takes every program
that the first or the second fix took.

**Cost.** A model that runs past the end of its file is refused up to five records late. Up to then its puts are the same
as those of a series with a record missing, so the test of `clients/13` had to move from 04:00 to 08:00.

**Test.** It went with this fix. `test_the_record_in_force_may_be_put_where_records_get_sparser` is the expected failure.

**Tightened** to four times the last spacing. See `values5-06-stale-record-for-days.md`.

**Open again, as a refusal.** A second reader (a model) found the tests of the rule of one spacing stricter on stale puts, and
noted that it refuses this bug's right programs again. The README lists that, and the changelog has the upgrade step.
