# After a restored backup, a replay had an abandoned job's coverage and windows

`archive21/05`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. It came from the fixes that
keep each job's times and coverage.

**How it showed.** Replayed reads differed from the live ones, with no word.

**Cause.** Only a rewind removed a job's coverage. An edit was dated by the end of the files, which were still the
abandoned history's.

**Fix.** A coverage is signed with a life, and moves to `rewound/` if the run's folder does not know that life. Windows
are recorded (archive21/04). Going by a rank's position was rejected: a rank that has stopped reading would take
everything back.

**Cost.** Two small synced files for each coverage.

**Test.** `test_an_abandoned_job_takes_its_coverage_with_it` and
`test_an_edit_that_comes_sooner_after_a_backup_has_its_own_windows` in
tests/runs/test_recording_keeps_each_jobs_past.py.
