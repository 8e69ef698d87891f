# A rewind left the abandoned files of a renamed input

`archive/09`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** They stayed, unmarked, beside the true ones.

**Cause.** Only present inputs heeded rewinds.

**Fix.** Before it joins, a rank takes back the files of every input of its run that is no longer written, by their time bounds.

A folder that the archiver left just after the rewind kept its files too. The run's folder now lists every `--out`, and all are visited: by an
archiver as it starts, by `gridlink rewind`, and at a job's end. That also reaches a guest that has finished (cuts21/07).

A careful user changes `--out` just to spare the old files, so three cases are guarded:

- A copy of the run, even one with its original's `run_id`, leaves the original's folders alone.
- So does a trial from an older backup, which finds lives there that it does not know.
- What is taken is noted with the run's rewinds. If a backup undoes them before the input has gone on there, it is put back.

**Second fix.** By the first two guards, a run that was restored, or moved to another file system, left all its earlier folders alone. It
looks just like a copy whose original is out of sight (archive31/04). But the system can tell whether the original still exists: the archive now keeps a
hard link to a file of the run's folder that last wrote there. If no other link is left, that folder is deleted, and one that has the same `run_id` and
knows all its lives succeeds it. A copied archive's link has another inode than its name says, and proves nothing. A folder that has once been
spared stays so, or deleting a finished control's run folder would let its branch move the control's archive. Each sparing now has a warning.

**Still open**, with expected failures in tests/known_issues/test_archives_of_0_6_0.py and test_archives_out_of_reach.py:

- A folder that only 0.6.0 wrote. The run has no note of where it is.
- An archive on another file system than the run's. No link can cross, so a restored run is byte for byte a copy in its original's place.
- A backup from before the last job that wrote there. That is the second guard: a trial and a final restore look the same.

A copy with a `run_id` of its own is no part of this. Those files are of its original's history, which was not rewound.

**Cost.** See archive21/01. One link and two syncs more as an archiver starts, which were not timed.

**Tests.** `test_a_rewind_takes_back_the_files_of_an_input_that_is_then_renamed` in tests/apps/test_archive_follows_the_present_history.py,
and tests/apps/test_archive_that_nobody_goes_on_with.py. There, `test_a_rewind_reaches_them_if_the_folder_that_wrote_is_deleted` was seen to
fail without the second fix.
