# A holder's disk as a log

## The problem

Each synced put made a file with the piece and a whole manifest, and synced it and its folder. A file stayed for as long as one of its
blobs was kept. So with n steps kept the disk held n manifests of n entries: 4,089 MB for 6 MB of steps, from 16 ranks that put 4 kB in
all at each step, for a consumer with 1,440 steps between checkpoints. `gridlink plan` said 17 MB.

That load (`python -m benchmarks.disk --ranks 16 --piece 256 --steps 1440 --checkpoint 1444`) now ends with 21 MB on all three brokers
together. Nearly all of it is on the producer's two holders.

## What a record says

| Option | Why, or why not |
| --- | --- |
| The log's entries, replayed by `ShardState.apply` | A join needs the run file. Direct puts, releases and folds come by no entry, so each would need a record and a hook on the hot path. Every later release would have to replay by today's rules. Not built |
| A journal that every change of the state writes to | A shard in memory would pay at each put for a disk that it seldom uses. Not built |
| **The difference of two states** | Chosen. A few numbers for each feed show what has changed. The record is a `ShardState` with only those ranks and their new reads, so it needs no types of its own |

The risk is a change that the marks miss. `tests/simulator/test_log.py` replays the log at each record of random runs, and compares it
with the holder's state. It found one at once: the first mark for folds was `through`, which a fold of the put at t=0 leaves at 0.

## Torn or rotten

A write past the cache reaches the disk in any order, so the last record counts only if its blobs match their digests. But then a
blob that rots in the snapshot of `down` would cost the whole shard, where it should cost one read. So an empty record follows each
snapshot, and vouches for it. A bad record before a sound one is rot. The records before it are a true state, but a synced shard
takes a disk to have every acknowledged put, so the disk counts as empty. Rot in the very last record cannot be told from a tear.

Blobs move when their file is emptied, and a reader that was already on its way looks again at the new place. The first version did
so for blobs with no place too. A new holder then found such a blob readable, did not fetch it, and left it out of its snapshot. The
simulator caught that in one seed of 200.

## Speed

`python -m benchmarks.disk`, on a 32-core VM with one virtual disk (ext4 without a journal). Other jobs kept its load between 15
and 290, so only figures in one row, which were taken in turns, can be compared. Medians, in ms; a range is over two or three runs.

| | Before | The log | The disk alone | A put in memory |
| --- | --- | --- | --- | --- |
| One put of 16 kB | 7.3–7.7 | 3.9–4.6 | 0.3 | |
| The same, at a load of 17 | | 3.2 | 0.3 | 0.4 |
| 16 ranks, 16 kB each | 13.1 | 10.2 | 0.4 | 3.9 |
| One put of 8 MB | 34–39 | 17.5–19.6 | 6–7 | |
| A checkpoint of 83 MB in memory | 139 | 118 | 40 | |
| `benchmarks.exchange disk`, one run each, on an overloaded host | 614 | 344 | | |
| Its brokers' system time, a step | 1,924 | 604 | | |

| Change | Its gain alone |
| --- | --- |
| Writing past the page cache | 8 MB: a median of 27–34 became 23–27, and a mean of 36–45 became 27–28. None at 16 kB |
| Huge pages for the aligned copy, since the disk takes 254 segments in a request | 8 MB: 31 became 23–27. The disk alone, 32 MB: 44 became 26 |
| Zeros ahead of the log's end | The disk alone, 16 kB: 0.56 became 0.34. Lost in the noise of a whole put. It should matter more with a journal, which was not measured |
| A read's cursor waits 5 ms to share the next sync | No time that shows. Of 300 cursors, 178 needed a sync of their own. A get takes no longer in a synced shard than in memory |
| One pass over the blobs in a snapshot | 23,000 blobs: 43 ms of the broker's turn became 27 |
| No `pathlib` in an append | 16 kB: 3.5–3.9 became 3.2 |
| Four threads, each with 2 MB, after `fallocate` | **None**: 18–20 either way at 8 MB, since two holders already fill the disk. [The patch](paths/parallel-stages.patch) |

## What is left

[A later try](wide-cases.md#a-synced-put) measured these more finely, and gained 2%.

A small put is still four times its roofline, which is a put in memory and one sync. It takes 2.9 ms on tmpfs too, so that is not the
disk. It is the way through the log, with two more messages and a hand-over to a thread on each holder, all on cold caches. The far
holder also lays out its own record, for 0.2 ms, before its turn ends and the entry leaves for the near one.

The roofline writes over blocks that exist, in one request. For 80 MB that took 27 ms; new blocks took 40, and new blocks 4 MB at a
time 59. Reusing old files could win part of that, and spare a checkpoint the 30 ms in which the last one's files are discarded. A
record's digest covers its place, so stale bytes would do no harm.

A snapshot still holds the broker's turn, for 1 to 3 µs for each kept blob. It comes once in three times its own size of appends.
