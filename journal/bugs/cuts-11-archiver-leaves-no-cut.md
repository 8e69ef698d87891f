# An archiver with checkpoints left the run with no cut

`cuts/11`

**Found by** an independent tester (a model) of checkpoints, rewinds and chains.

**How it showed.** With daily checkpoints and means of three months, every job of `--for 10d` was to end at day 10.

**Cause.** The archiver takes all 90 checkpoints before its first read, and the coordinator kept the newest 64.

**Fix.** It keeps as many more as one component can lead another, and all of them if the run rewinds by itself.

**Cost.** A record grows by a few bytes for each such checkpoint.

**Test.** `test_an_archiver_whose_checkpoints_lead_by_months_leaves_the_run_its_cuts`, in
`tests/launch/test_rewinds_of_a_job.py`.
