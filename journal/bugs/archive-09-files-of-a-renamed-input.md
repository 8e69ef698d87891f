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

**Still open** for an outside folder that only 0.6.0 wrote, of which the run has no note (tests/known_issues/test_archives_of_0_6_0.py).
By the first two guards, the same holds after a move to another file system, or a restored backup.

**Cost.** See archive21/01.

**Tests.** `test_a_rewind_takes_back_the_files_of_an_input_that_is_then_renamed` in tests/apps/test_archive_follows_the_present_history.py,
and tests/apps/test_archive_that_nobody_goes_on_with.py.
