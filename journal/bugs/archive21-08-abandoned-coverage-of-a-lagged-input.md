# A rewind kept the abandoned coverage of a lagged input

`archive21/08`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. It came from the fix that
keeps each job's coverage.

**How it showed.** A replay's coverage summed to 2.0, and the live one to 3.41.

**Cause.** A job's restart time was compared with the first abandoned read, which includes the lag.

**Fix.** For a component with checkpoints, it is compared with the cut.

**Cost.** None.

**Test.** `test_an_abandoned_job_takes_its_coverage_with_it` in tests/runs/test_recording_keeps_each_jobs_past.py.
