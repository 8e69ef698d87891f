# One broken job shifted its chain off the puts ahead

`record5/01`, which came with the refusal of closing puts that are guesses.

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** Puts were 4 days apart and read with `between = "linear"`, cuts 6, and jobs 12. After a SIGTERM past day 6, the next job gave 1, and advised the
`--for` that it had. 0.6.0 finished.

**Cause.** That job was to end on day 18, between two puts.

**Fix.** If the length is a multiple of every such period, the job ends at its last cut at which all those puts are due: here on day 12.

**Cost.** That one job is shorter.

**Test.** `tests/cluster/test_ends_of_jobs.py`, whose first case was seen to fail without the fix.
