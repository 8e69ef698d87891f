# A return to a newer backup kept a trial's days

`archive21/03`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. 0.6.0 has it too.

**How it showed.** An older backup was restored for a trial, and then a newer one. Ten of the trial's days stayed in an
outside `--out`, and February was 49.46, not 13.75.

**Cause.** Only a guest's lives noted which reads they wrote. A component was thought to make all abandoned reads again.

**Fix.** Every life notes its reads, and a component that begins past abandoned ones takes them back. The days that the
trial displaced stay in `rewound/`, so the archive warns of a gap. The month's mean comes from the backup's own totals. For lives of 0.6.0, see
archive21/09.

A recording kept the trial's frames too, and replayed them. Each life now signs a track with the time of the first frame that it adds. A
life that begins past an abandoned one's first frame moves those frames to `rewound/`, and a replay raises `DataLost` there. Signing from a
life's first read would have been simpler, but would have dropped the frames of a trial that agreed to the bit.

**Cost.** Each archiver's rank syncs two more small files for each read. A recorded rank leaves an empty file in the run's folder in each
life, and one for each input in the recording. Neither was timed.

**Tests.** `test_a_return_to_a_newer_backup_keeps_no_day_of_a_trial` in
tests/apps/test_archive_follows_the_present_history.py, and
`test_a_return_to_a_newer_backup_replays_no_other_frame_of_a_trial` in tests/runs/test_recording_keeps_each_jobs_past.py.
