# CDO's daily sums were refused

`archive/15`

**Found by** an independent tester (a model) of the archive and forcing files.

**How it showed.** They were "a sum over 23h".

**Cause.** CDO's bounds run from the first stamp to the last.

**Fix.** Held records with small gaps between their bounds are widened to meet, and begin at midnight if that lies in
the gap. Without the second step, sums of records dated at noon would be accepted and come a whole period late.

**Cost.** None to speak of.

**Test.** tests/bindings/test_totals_and_means.py, `test_cdos_daily_sums_run_from_stamp_to_stamp`.

**A single record** has no gap to go by. Bounds of 00:00 to 18:00 are those of a whole day of 6-hourly values, and of 19
hourly ones, whose sum is short. So it has two readings and stays refused, and the message now names `cdo settbounds`.
Test: `test_a_lone_sum_by_cdo_may_be_of_a_part_of_its_day`.
