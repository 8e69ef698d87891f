# A mean of three monthly puts reads as one of two months

`viewer/06`

**Found by** an independent tester (a model) of the viewer's page, in 0.6.0.

**How it showed.** Its label is like "mean of 2030-02-01 00:00 to 2030-04-01 00:00". The values are right.

**Cause.** `snapshot_of` names the first and last put, and does not say how many there are.

**Fix.** The label is now "mean of the 3 puts from … through …". The count is left out for a merge, or after an edit of the period.

**Cost.** None.

**Test.** `test_a_mean_of_three_monthly_puts_says_so`, in Chromium, in
tests/apps/test_viewer_across_jobs_and_pauses.py.
