# A chain failed in its second job, on the put that the manual asked for

`history/06`

**Found by** an independent tester (a model) who checked clients' records under faults.

**How it showed.** As `cuts/01`, but without `together`. The true put raised `ReplayMismatch` in every later job.

**Cause.** The closing put was for a time that the model had not reached.

**Fix.** By [the rule for puts ahead](../a-cut-holds-the-puts-it-needs.md), the first job refuses that put and names the
remedies.

**Cost.** As `cuts/01`.

**Test.** `test_a_closing_put_that_a_long_job_might_not_make_is_refused`, in `tests/runs/test_closing_puts.py`.

**What failed.** The tester's script demands that the chain succeeds, and the tester suggested letting the repeat
differ. That would serve day 31 as day 35, which is `cuts/01`. The script was changed to demand the refusal.
