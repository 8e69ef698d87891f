# CDO's daily sums were refused

`archive/15`

**Found by** an independent tester (a model) of the archive and forcing files.

**How it showed.** They were "a sum over 23h".

**Cause.** CDO's bounds run from the first stamp to the last.

**Fix.** Held records with small gaps between their bounds are widened to meet, and begin at midnight if that lies in
the gap. Without the second step, sums of records dated at noon would be accepted and come a whole period late.

**Cost.** None to speak of.

**Test.** tests/bindings/test_totals_and_means.py, `test_cdos_daily_sums_run_from_stamp_to_stamp`.

**What is left.** A single such record has no gap to go by, and is still refused. That is open, and no fix was tried.
tests/known_issues/test_replays_and_totals.py shows it.
