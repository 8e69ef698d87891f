# A restored backup kept later files if its next job had no read

`tools30/06`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A trial's 20 days and its month stayed, after a job that gave 0.

**Cause.** A component's later files were taken back only as it published its first.

**Fix.** They go as soon as a rank finds the signature of a life that the run's folder lacks. The totals still stay while the reads agree.
If 0.6.0 wrote the files, its signatures do not say from when, and an archiver of several ranks still waits for its first file: its ranks may
be at different reads (see archive21/09).

**Cost.** The first file has a copy in `rewound/` even if it comes again to the bit.

**Test.** `test_a_backups_later_files_go_though_its_next_job_has_no_read` in
tests/apps/test_archive_follows_the_present_history.py.
