# Monthly totals were refused under a yearly cycle

`archive/25`

**Found by** an independent tester (a model) of the archive and forcing files.

**How it showed.** It depended on the run's start. `archive/25` and `public/07` are one bug.

**Cause.** The run's months were added to times that count from 1970.

**Fix.** The bounds are compared as dates, in the records' calendar.

**Cost.** None to speak of.

**Test.** tests/bindings/test_totals_and_means.py, `test_monthly_totals_repeat_from_any_start`.
