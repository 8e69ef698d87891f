# A copy of a live run could never start if a checkpoint was completed meanwhile

`operator/02`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** With the records copied first, every start was refused. With the steps first, every job raised `DataLost`,
and `rewind` gave 0 and mended nothing.

**Cause.** Records that lacked a checkpoint were mended only where machines share no folder. In the other order, no disk had
reached the checkpoint on record, and `rewind` chose that very cut.

**Fix.** At a copy's first start, its records are mended from its disks, or it goes back to the last cut that all shards have
reached. In the run's own folder old records are still refused, and old steps take a `rewind`, since what is missing might
yet be put back.

A stop or a shard's move during the copy is treated alike. Records that lack it are mended from the disks of the same
job. Steps that lack it take a `rewind --to`, since a whole copy without its newest disks looks the same.

**Cost.** A copy is known by its folder's inode, or by files that all have older dates than their last change. One that is
put into the very same folder without its dates counts as the run itself.

**Test.** The last two of tests/runs/test_backups_of_many_moments.py, and
tests/runs/test_copies_across_a_stop_or_a_move.py.

**What failed.** Mending in the coordinator, for any folder, let in a backup that was put over later steps, as
test_old_records.py showed. The placement's `floor` was the first suspect for the second order. It was `Placer._usable`.

**Open.** What is left is under `edits21/04`.
