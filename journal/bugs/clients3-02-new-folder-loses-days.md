# Days were lost when the archiver changed its folder, and the job exited with 0

`clients3/02` (its control), `experiments/06` (the rest)

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** A job ended with one rank three days behind. The next had another `--out`, or the archive had been moved.
Those days were in neither folder, with only a warning.

**Cause.** The rank that was ahead had left its cells in the old folder's drafts, and a new folder excused all its first days.

**Fix.** The run's folder notes each `--out`. Ranks finish an earlier folder's drafts as they get those reads, up to the
first read that has none. A copy of the run begins new notes, so it touches no other run's folder (see also `parts3/02` and `parts3/03`). A read
that is new to a rank and went to no earlier folder is marked as owed. If its file cannot be finished, a component fails
with `DataLost` and names the draft. Earlier releases made no notes, so the default folder is always looked at; a first version
forgot that, and failed on the archive stored by 0.3.0.

**Left.** If the old folder has gone, those days are still lost, but loudly.
Keeping them would need every rank to wait for each file, which was rejected (`journal/ranks-without-sources.md`).

**Cost.** Those days are written twice. In a folder that had no files, each read of the first life makes one more empty file.

**Test.** `tests/apps/test_archive_changes_folder.py`.
