# A job of a year was to end between two cuts

`cuts/12`

**Found by** an independent tester (a model) of checkpoints, rewinds and chains.

**How it showed.** With `noleap` and checkpoints every 5 days, a job that began on day 40 was "to end at 396d".

**Cause.** `jobs.settle` counted the year from the beginning of the cut's month.

**Fix.** It rounds the end down to a cut.

**Cost.** None.

**Test.** `test_a_job_of_a_year_that_begins_in_mid_month_ends_at_a_cut`, in `tests/launch/test_rewinds_of_a_job.py`.
