# No archive file waits for a rank without sources

An archiver's rank over land holds no step, so nothing ties it to the others. Yet every file needed its part. That gave
`connectors/12`, `16` and `25`, `edits2/04` and `07`, and four patches, each of which left something.

**The rule.** At its first read of an input, each rank asks the brokers' schedules which ranks have no sources. Their bands
are dealt out to the ranks that have, which write them with each of their own reads. The values follow from the run file:
missing, or the number of `fill`. If no rank has sources, the first writes all. A rank without sources still makes its gets
and checkpoints, and writes nothing. Bands, marks and monthly totals are as before, so stored archives go on.

Gone: the wait for the other ranks, the estimate of a guest's first read, the last work on leaving, and the handler of
SIGTERM. Kept: catching up at a job's first read, for archives in which 0.4.0 left such a rank behind. It also serves a
rank that gains sources by an edit while it is ahead.

| Other options | Why not |
| --- | --- |
| Give each rank one cell that has a source | A stored run's cells are fixed by its first join |
| The rank leaves a note that it has no sources | It may die first, and a note from before an edit would blank real values |
| Ranks wait for each file to be whole | One slow rank would stop all others at every read |

**Cost.** In an archiver of several ranks, each fetches its component's schedules once for each input and life. Ranks with
sources write and sync the other bands too. Neither was measured.
