# A replay gave the first job the last job's coverage

`archive/19`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** It contradicted the replayed fractions.

**Cause.** Each job overwrote one file.

**Fix.** Coverage is kept by the read from which it holds.

**Cost.** One small folder for each job that asks for it.

**Test.** `test_each_job_keeps_its_coverage` in tests/runs/test_recording_keeps_each_jobs_past.py.
