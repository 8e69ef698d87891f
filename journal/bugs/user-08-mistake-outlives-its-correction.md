# A refused field ended every later job

`user/08`

**Found by** an independent tester (a model) of whole experiments, run as a user would.

**How it showed.** An input gained `u` without `v`. With the old run file back, every job still failed on `u`.

**Cause.** The failed job's puts made the wrong fields an earlier version, which the planner refused.

**Fix.** If an input has no plan though both components had joined, the edit leaves the doubtful fields that it mends out of the
earlier versions. A run that 0.4.0 left stuck is freed by any edit, or by `--redecompose`. Dropping a version at a rewind was
ruled out: it would change the planes of live totals.

**Cost.** None.

**Test.** `test_a_field_that_could_not_be_planned_goes_when_it_is_taken_out` in tests/runs/test_edits_keep_every_read.py.
