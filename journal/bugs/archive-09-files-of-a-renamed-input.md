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

**A second fix was undone.** By the first two guards, a run that was restored, or moved to another file system, leaves all its earlier folders alone. It
looks just like a copy whose original is out of sight (archive31/04). So the archive kept a hard link to a file of the run's folder that last wrote there.
If no other link was left, that folder was deleted, and one with the same `run_id` that knew all its lives succeeded it
([the patch](../paths/a-link-shows-the-writer-deleted.patch)). The wrong guess was that a deleted folder is a dead run: `mv` to another file system deletes
it too, and so [a branch moved a living control's days](archive41-01-a-branch-of-a-moved-control.md). It also missed a folder that was restored together
with its archive, or by `cp -al` (archive41/03). What stays of it is a warning whenever a folder is spared.

**It stayed open**:

- A folder that only 0.6.0 wrote. The run has no note of where it is. A run file's `command` may name it, but 0.6.0 did not note which
  folder wrote there either. So it is then the next case.
- A run that was restored, or moved to another file system. It is byte for byte a copy of one that lives elsewhere.
- A backup from before the last job that wrote there. That is the second guard: a trial and a final restore look the same.

A copy with a `run_id` of its own is no part of this. Those files are of its original's history, which was not rewound.

**Cost.** See archive21/01.

**Tests.** `test_a_rewind_takes_back_the_files_of_an_input_that_is_then_renamed` in tests/apps/test_archive_follows_the_present_history.py,
and tests/apps/test_archive_that_nobody_goes_on_with.py.

**Ended** by [the manifest](../the-manifest.md). Such a rewind is refused until `gridlink adopt`, which also adds a folder that the run does not know.
