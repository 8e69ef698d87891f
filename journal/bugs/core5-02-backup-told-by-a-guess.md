# A backup was told from two bad disks by a guess

`core5/02`, and what `disks3/01` left

**Found by** independent testers (models) of the fixes to the core and to disks.

**How it showed.** A backup of a running synced run went on if it was restored with `cp`, and gave `DataLost` with `rsync`. A cut log
beside an old disk went back in silence once the folder had been copied, or its token had had a `chmod`.

**Cause.** Marks were ignored if the token's `ctime` had changed.

**No exact rule exists.** Whatever shows that a log has lost its end is written after that end, and outside the log. If copies carry
it, a backup can read it after the log, and has the bytes of a cut log. If they do not, a copy of the damaged folder lacks it.

**Fix.** Nothing tries to tell them apart. Both folders lack steps that were acknowledged, and that a consumer's shard may count as
read. The run that acknowledged them is always told, by one `DataLost`, and its next job goes on from the steps that it has. A copy
that becomes a new run has acknowledged nothing, and begins with its newest log, as the manual has always said.

| Other ways | Verdict |
| --- | --- |
| The marks' own `ctime` or inode | It serves `rsync`, and is silent on damage after any copy, as before |
| Marks that lag by more | A backup can take any time, and the lag is the window in which an old disk passes |
| Marks inside the log | They go with the log's end |
| Each record states its file's size | It shows most cuts, but no lost write and no old file |
| Refuse new runs too | It breaks "a copy goes on as a new run" |

**Cost.** A backup that was taken while synced puts were under way, and is restored in place, may need a second start. Backups of
stopped or idle runs, and all of 0.4.0, do not. A new run that is copied from a damaged folder begins at the earlier state, with no error.

**Test.** `tests/runs/test_old_disk_beside_a_bad_one.py`, `test_however_the_folder_was_handled_the_run_is_told_and_then_goes_on`.

**Changed tests.** One test and one expected failure made the same folder, and demanded opposite results. That test now starts the copy
as a new run. The expected failure of `core5/02` demanded silence, and now demands the error and then the steps.

**A second reading.** A developer (a model) who had not written the change found the new test to be the old one's opposite for a restore in
place, not as strict a one. The change is sound, since the two folders have the same bytes, and no page promised that such a backup goes on
in silence. A run that is moved by `cp` becomes a new run, so that case stays a known issue.

**A new run is told too.** One that was copied from a folder with two bad disks went back in silence. It now gets the same one `DataLost`,
and then goes on, so a copy of a running synced run may need a second start. The test is in `tests/known_issues/test_disks.py`.
