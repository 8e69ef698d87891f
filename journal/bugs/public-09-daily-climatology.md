# A daily climatology was refused for its 28 February

`public/09`

**Found by** an independent tester (a model) of inputs made from public bug reports.

**How it showed.** It had "two records for one time", or an overlap.

**Cause.** Each bound was moved by its own date, and the day after 28 February has two.

**Fix.** A record of a day or less keeps its length.

**Cost.** None to speak of.

**Test.** tests/bindings/test_totals_and_means.py, `test_a_daily_climatology_of_any_years`.
