# A stand-in checks its whole job first

**The problem.** 0.7.0 had three wrong answers around a stand-in's mask. Testers had found the first two, and the third came from reading `forcing/region.py`.

1. The mask of a long series came from a sample, and a value that the sample missed stopped the job midway. A rank with no unmasked cell holds nobody up, so the
   other ranks could make that put without it. Notes in the run's folder tracked such puts, but only one cell of each.
2. When a mask widened, a reader's filled cells turned missing with no word.
3. A stand-in puts only the readers' region of a large grid. A guest elsewhere got missing cells, with exit 0.

## The check

Before it joins, the stand-in reads the masked cells of every record that this job will put. Values that it finds go into the mask, or widen it as any later file does.

| Option | Why not |
| --- | --- |
| Read all the files given | A one-day job with a glob of 60 years would read them all |
| Check after the join, when the first put is known exactly | The mask is fixed by then, so even a first job would have to start twice |
| Begin at the run's start, and rely on the memory | The first job after an upgrade would read the run's whole past, and values once left out with `--keep-mask` would stop every later job |
| Remember which cells have values in each file | The mask would depend on what was checked earlier, and ranks with different folders could disagree |

So the span comes from the brokers (`client/joining/job_span.py`), and the memory holds only the records that have no value under the mask. It saves time, and cannot
change the result. A file is checked again when its inode, size, modification time or change time differs.

Timed on 1,460 daily records of 720 x 1440 cells in four files (6 GB, in the page cache, 30% land), once each on a busy machine. The figures are the stand-in's whole start:

| Job | 0.7.0 | Now |
| --- | --- | --- |
| One put | 3.9 s | 3.9 s |
| 30 days | 4.4 s | 4.6 s |
| All 1,460 records | 4.1 s | 14.4 s |
| The same again | 4.3 s | 4.7 s |
| Again, with one file touched | 4.4 s | 7.1 s |

That is 7 ms for a record, against 40 ms to read it for a put. The memory had 1.4 kB. Every rank makes the same check, as each reads the same sample.

If a file is rewritten during the job and gains values under the mask, the job ends with an error before that put.

**Runs of 0.7.0.** The plan was to ignore their notes. But if 0.7.0's other ranks had made the put, that would have gone on past a known wrong answer which 0.7.0 itself
refused. `wire/upgrade/missed_values.py` reads them. With real 0.7.0 runs, a stand-in of one rank went on with its values unasked, and one of two ranks asked for a rewind or `--keep-mask`.

## Widening under `fill`

No chain of jobs can match an unbroken run here, since the earlier jobs did not know the later files. So the job is refused before the second start, and `--remask` accepts the change.
The rule does not ask whether the reader has made any read yet. `--keep-mask` now also holds under `--remask`, which used to give the stand-in its files' own mask.

## The region

The stand-in notes the region in the run's folder, and each reader compares its cells with it before it joins, and again at its first get. A check by the stand-in was rejected, since it
would miss readers that join late. A guest on a machine with a folder of its own works the region out from the stand-in's registered cells. The viewer is exempt, since its map
always reaches past the region.

## What testing changed

| Fault | Fix | Rejected |
| --- | --- | --- |
| A guest on a separate machine got missing cells if the stand-in ran inside a script and took checkpoints. Nothing in the records showed that it was a stand-in | It declares `is_regional` to the coordinator before each join | Declaring after the join, with its role: a guest outside the region waits for no put, so it could read in between |
| A file was rewritten during a job, and only a rank without unmasked cells saw its new values. The others made the put, and the next job went on | After reading a record whose file has changed, every rank checks all the masked cells. An unchanged file costs one `stat` for each record | Notes of the put, as in 0.7.0. Failing on any change of a file, since a file may grow |
| A guest with `fill` got missing cells after the mask had widened unasked | The guests that the records remember count as readers, and so do those from before the edit with which the job began. Viewers do not | Counting only attached guests: every stop drops them, and a mask widens only after a stop |

Random chains of `--for` jobs were then compared with the files' values. They had stand-ins of 1, 2 and 4 ranks with and without checkpoints, crashes, rewinds, lags,
means, and archivers with and without `fill`. All 18 gave the right reads and archives.

## A guest is remembered for good

At first a guest was forgotten after an edit and a job without it, or once eight others had left. If it came back after the mask had widened, its filled cells
were missing, and nobody had been asked. Now the coordinator keeps, for each grid, the record of one departed guest whose values depend on the mask.
An edit drops all guests' records, so it first notes such guests in `run.json`. A branch is a new run, and takes only what its parent's edits had noted.

The price is that a guest that filled once, and never comes back, makes each later widening ask for `--remask`. Forgetting it after one accepted widening was
rejected: the next widening changes other cells.
