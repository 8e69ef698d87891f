# A return to a newer backup kept a trial's days

`archive21/03`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. 0.6.0 has it too.

**How it showed.** An older backup was restored for a trial, and then a newer one. Ten of the trial's days stayed in an
outside `--out`, and February was 49.46, not 13.75.

**Cause.** Only a guest's lives noted which reads they wrote. A component was thought to make all abandoned reads again.

**Fix.** Every life notes its reads, and a component that begins past abandoned ones takes them back. The days that the
trial displaced stay in `rewound/`, so the archive warns of a gap, and that month has no mean. For lives of 0.6.0, see
archive21/09.

**Still open** for a recording, which keeps the trial's frames from before the newer backup's time, and replays them. No
fix was tried. Each life would have to sign its tracks from its first frame on, as it does its coverage.
tests/known_issues/test_archives_and_viewers.py shows it.

**Cost.** Each rank syncs two more small files for each read. It was not timed.

**Test.** `test_a_return_to_a_newer_backup_keeps_no_day_of_a_trial` in
tests/apps/test_archive_follows_the_present_history.py.
