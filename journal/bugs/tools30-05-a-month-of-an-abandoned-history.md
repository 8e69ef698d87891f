# A job without `--monthly` left abandoned days in the month's totals

`tools30/05`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a restored backup, ten days were made again without `--monthly`. The next job had it, and wrote 370.9 for days
whose mean is 13.75.

**Cause.** Totals that reach ahead are kept while the reads agree with them, and such a job compared none.

**Fix.** A rank without `--monthly` takes the totals back to its first read. If the input has had `--monthly`, it goes on noting digests,
so that a later job can count those days from their files.

**Cost.** Two small syncs for each read, only in that case.

**Test.** `test_days_that_are_made_again_without_monthly_leave_no_old_totals` in
tests/apps/test_archive_follows_the_present_history.py.
