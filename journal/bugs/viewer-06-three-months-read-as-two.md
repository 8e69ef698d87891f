# A mean of three monthly puts reads as one of two months

`viewer/06`

**Found by** an independent tester (a model) of the viewer's page, in 0.6.0.

**How it showed.** Its label is like "mean of 2030-02-01 00:00 to 2030-04-01 00:00". The values are right.

**Cause.** `snapshot_of` names the first and last put, and does not say how many there are.

**It is open.** No fix was tried.

**Test.** `test_a_mean_of_three_monthly_puts_is_not_labelled_as_two_months`, in tests/known_issues/test_what_the_viewer_shows.py.
