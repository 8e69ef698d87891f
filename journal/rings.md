# Ring files: writing a put in a job without a sync

**State.** None of this is in the product, which still syncs every put in a job. Rings are designed and model-checked, and were tried as a rough patch.
A simpler form, [logs of puts](#a-simpler-form-logs-of-puts), works from end to end in [a patch](paths/put-logs.patch). **Begin there.**

**Problem.** A scheduler kills all of a job's processes when its first node fails, so two copies in memory are lost together. 0.7.0 therefore syncs each put
on two disks, and the whole job's step takes 5.5 times YAC's. But a job's end kills processes, and not kernels. A put that two machines have *written* outlives
any one machine's crash, with no sync.

## What the trial showed

The trial was a patch against 0.7.0, with no horizons, locks, credit for the rings or errors of `write`. Medians of three runs, in ms, on 32 idle cores with one local disk:

| | `whole_job`, a step | Its processor time | `exchange small`, p50 | `exchange blocks`, p50 and p99 |
| --- | --- | --- | --- | --- |
| 0.7.0 in a job | 467 (402 to 509) | 7,309 | 47 | 237, 718 |
| Rings | 86 (85 to 103) | 2,581 | 4.3 | 51, 62 |
| Rings, where far writes only for the first node's ranks | 72 (72 to 76) | 2,245 | 4.0 | 45, 55 |
| Outside a job, with nothing on disk | 63 (63 to 68) | 1,979 | 3.0 | 41, 49 |

| Other option | Why not |
| --- | --- |
| Write only when a machine falls silent | It lost 21 puts, and then all 20, in the two tests of a killed job |
| Far writes only for the first node's ranks | A put is then only in far's memory once near's machine crashes (`far_spared`) |
| Map the ring, so that the slot is the file | A quota would reach the model as SIGBUS |
| Append, and never reuse a place | New pages cost three to four times as much, as below |

One thread's processor time for a piece and its entry, on ext4 and a busy machine, in three runs:

| Piece | Into new pages | Over a ring of 32 slots that is still cached |
| --- | --- | --- |
| 8 KiB | 10 to 12 µs | 3 to 4 µs |
| 1.5 MiB | 368 to 392 µs | 92 to 138 µs |

So the copies themselves cost 0.06 to 0.25 ms for each MiB. The brief's job writes about 360 MiB a step, counting both holders, which is 20 to 90 ms of processor time.
The trial's rings cost 600 ms. The rest has not been profiled. Writeback, and far's writes on its serving thread, are the first suspects. No parallel file system was measured.

## The rules

[`protocol/unsynced.m`](../protocol/unsynced.m) is their model. The names in brackets are its variants that fail.

1. **A put returns once both holders' machines have written it.** A piece counts only by its entry, which is written after far has judged the piece.
   Far answers only when its writer has reported. (`one_kernel`, `return_first`, `answer_first`, `unjudged`)
2. **A slot is overwritten only when that machine's last base does not need it.** A *base* is the frozen state with its totals, written unsynced every dozen steps. (`ring_overwrite`)
3. **A file has one writer.** A rank that gives up on a stalled write attaches anew, with a new ring, since the old write may land at any time. (`shared_ring`)
4. **An epoch's rings stay until a later epoch is on two disks, and the next epoch records where they end.** (`rings_dropped`, `stale_entry`)
5. **After any failed write, the shard syncs its puts.** Each ring is written through the descriptor that holds its lock, so a lost lock is such a failure. (`error_ignored`)
6. **The next start waits for the rings' locks.** The lock fences nobody. It shows that a writer who has ended has also flushed, on NFS. (`read_early`)
7. **Each holder recovers from its own files, and the one that gets further is taken.** It takes the newest base whose pieces match their digests, and applies entries up to the first hole.
   It checks each piece again as it copies it, since a writer that has lost its lock may live on. No later start reads those rings.
   (`one_ring`, `base_unchecked`, `copy_unchecked`, `old_rings`)

Two things came out of adding the writers to the model:

- **An eviction counts as a fault until a writer has met its error.** The file server drops that machine's unsynced bytes, and writes may seem to succeed for a while. Nothing can tell.
  The first synced put ends that time. The manual must list it beside "two copies must be back before the next loss".
- **The holders' rings need no merging.** The trial read both from a shared folder, slot by slot. But the machine that did not crash has every acknowledged put by itself.
  So machines with folders of their own can use rings too.

## How it fits today's code

### Which shards

`Placer._next` sets a new field, `Placement.in_rings`, where today `_is_in_job` sets `durable`: the holders are on two machines, `durability` is not `"disk"`, and the run does not
recover together. Everything else treats such a shard as one in memory. So it has horizons, [rule 33](nothing-final-on-unsynced-puts.md) and the native put, and an unclean end fences its ranks.
`begin_epoch` sets `state.stored`, so that both disks have a snapshot under each epoch's rings.

Only puts go into rings. An entry can be applied only to a state that knows its rank, so far syncs the rare writes that change what a put means: `Join`, `StoreSchedule`,
`SetCouplings`, `Vouch`, `ShowPuts`, and `GetUnsaved` with a guess. Cursors come from the base. They may be a dozen steps old, so a reader goes on from its sources' floors and its horizon, as after a power cut.

### Files

| In `data/NAME/`, or its newest heir's folder | Holds |
| --- | --- |
| `SHARD.EPOCH.COMPONENT.RANK.LIFE-ATTACHMENT.WRITER.ring` | One page of header, and then each output's slots. `WRITER` is `rank` or `holder` |
| `SHARD.EPOCH.0.base` and `.1.base`, in turn | One record of `shard_file.py`, whose inline blobs are the totals. Its pieces are named by digest |

The header has the format, the run's identity, the job's number from `Placement.jobs`, each output's slot size and count, and a digest. A slot is the piece, padded to a page, and then its
entry: the time, the size, the piece's digest, and a digest of those with the header's. So an entry from another file or job never counts. A slot's place follows from its time, and no
index is needed. Each rank has its own file, since a file system takes one buffered write to a file at a time. `wire/ring.py` should hold this layout once, and give C its offsets, as `wire/segment.py` does.

A ring spans `max_behind`, the unfolded pieces, a batch of releases and a base's interval: about 32 steps, or 6 GB for each copy of the brief's job. `plan/disk_use.py` must count that.
A reader with checkpoints needs older pieces too. Each base therefore first has the store write out the kept pieces that are about to leave the ring, as a spill does. That is why
the trial wrote 4.15 bytes for each byte put, against 3.94. If that hurts, let a full ring begin a new file, and let those files be the kept copy, for an estimated 2.5.

### The put

| Where | Change |
| --- | --- |
| A new `wire/ring_writer.h` | One thread and one descriptor. It takes jobs from a small queue, calls `pwritev`, and raises a count on a futex. It also publishes its last error, and when its write began. Like the line threads, it is a loop round steps, so that the simulator can drive it |
| `client/native/put.h`, `make_put` | After `queue_piece`, hand the piece to the writer, so that the copy runs beside the send. After `await_answer`, hand over the entry, and wait on the futex until the same deadline. Then `commit`. For a piece of one page or less, hand over both after the answer |
| `client/native/` and `client/net/session.py` | A put that misses the deadline already passes to Python as a pending call. `Session._commit` waits for the writer's count in the same way, and reports a stall as `DisksStalled` does. The slot stays taken until the writer has reported |
| `wire/line.h`, `land` | A granted piece goes to far's writer, which sends `Stored`. The queue's event and the writer share the body, so it needs a count of references. A revoked grant's piece may be stored and unanswered, which the pin already covers |
| `FarHolder._put`, `NearHolder._put` | A put that Python serves goes to the same writer, and its answer waits for the report. Near writes only those that came by the log |
| `FlowControl._limit` | One more bound: the first put whose slot a base still needs. Far tells near of its bases by a message like `FoldsBehind` |
| A failed write | The rank or far says so, far revokes its grants, and `FarHolder._is_synced` holds for the rest of the epoch. The first synced put writes the whole shard |

A rank that cannot open near's folder, as in a container, has no ring. Its puts go by the log, as they do without a segment.

One choice is open, and should be timed first. Near could write its machine's copy from the slot, on a thread of its own. A model's process would then hold no lock and never
block on a file system, and there would be one kind of writer. But all of a machine's copies would be made on the broker's cores, while the ranks' cores are idle.

### The next start

`Replica._read_disk` already loads the state on a worker thread, and `GetSnapshot` already brings the other holder's horizons before a rollback. Both grow by one step:

1. Each holder waits for its rings' locks, unless the scheduler or `drain --lost` says that the machine is dead. It gives up as it does for an absent broker.
2. It recovers its own state, by rule 7.
3. The joiner sends its state with `GetSnapshot`. The source takes each `OutputState` from whichever holder has the later `next`, since a stream carries its own feeds, totals, cuts and digests.
   It asks for the blobs that it lacks by `GetBlobs`, as it does for damaged ones.
4. Only then does `note_loss` run. After one crash it finds nothing lost, so no reader is refused.
5. Both holders write the snapshot, and remove the rings of earlier epochs once the epoch is active.

`takeover.py` must link rings and bases too, though they are not only appended to. That is safe only because of rule 7. `launch/edits/stored_run.py`, `rewind` and `adopt` read a stopped
folder's shards without a broker, so they need the same recovery, or must demand a start first.

## A simpler form: logs of puts

Most of the rules above exist because a ring overwrites. [`paths/put-logs.patch`](paths/put-logs.patch) appends instead, and takes [rule 33's sync](nothing-final-on-unsynced-puts.md) as its base.

| | Rings | Logs of puts |
| --- | --- | --- |
| The base | A new kind of file | The shard's own log. Near asks for a sync every dozen steps, and no put waits for it |
| Freeing room | Credit for each slot, and a size from the plan | A file is removed once the sync after it is on both disks |
| Pieces that a checkpoint keeps | Spilled before they are overwritten | Written by that same sync |
| A failover | The next epoch records where the rings end | An epoch begins with both snapshots on disk, as in a job today. Only its own files count |
| A takeover | Safe only because each piece is checked twice | The files are only appended to, like all that `takeover.py` links |
| The next start | Each holder recovers, and streams are chosen | The joiner lists its puts in `GetSnapshot`. The source applies both lists, and asks for the pieces that it lacks |
| A copy | Into cached pages | Into new pages, at three to four times the cost. Renaming a spent file for reuse would remove that |

In the patch every put of such a shard goes by the log, and both holders' Python hands it to a disk thread. That path is needed in any case, for replays and for ranks with no segment.

In a job with `lost_reads = "accept"` and no checkpoints, timed in turns on 32 cores. Each figure is the median of three runs, with their range, in ms:

| | `whole_job --steps 48`, a step | The brokers' processor time | The ranks' | `exchange small`, p50 |
| --- | --- | --- | --- | --- |
| Every put and get synced | 476 (456 to 490) | 5,725 | 2,762 | 49 (42 to 49) |
| Logs of puts, all by Python | 185 (142 to 205) | 2,299 | 1,615 | 17 (15 to 17) |

That is 0.39 of the synced step, where the aim is 0.25, and 0.35 of the small exchange, where it is 0.15. The gain includes the gets, which no longer sync and are native.
The host held the processors back badly in three of the six runs, but not in the patch's slowest. The background syncs were not timed apart, and may be the cause of its spread.

**Checked.** `--unclean` runs its odd seeds in a job, and its referee then lets one machine's crash take no put, and refuse no reader. Fifty such seeds found nothing, and
`tests/simulator/test_put_logs.py` in the patch scripts each holder's crash and a failed write.
With real processes, 130 steps were killed with SIGKILL, and one broker's logs of puts were removed. Every put was there, and a mean of 48 steps was whole, whichever of three brokers it was.

**What that run found.** The readers went on five to nine marked reads early, since their cursors on disk were as old as the last sync. The patch now moves a cursor up to its exact horizon,
and one read is marked. A reader with `lost_reads = "accept"` has no exact horizon, so it still repeats up to two dozen reads, all marked.

**Left to do,** before it may be the default in a job:

1. The native path. Far's `land` and the rank's `make_put` each get a writer thread, as in the table above. A record could then be the put's frame as it was sent.
   Each writer has files of its own, and near removes a rank's by `PutSyncs.saved`.
2. The next start must wait for both holders, as a synced shard's does. Today a shard in memory goes on without an absent holder after `lost`, which here may be the one that did not crash.
   `Placement.synced` is read in 16 places that need this thought, among them the Slurm policy's `loses_nothing`.
3. A job's end now fences its ranks, and readers of 0.7.0's folders, `rewind` and the edits see only the synced state. Tests that set a job's variables expect a synced shard. None of them was run.
4. Recovery holds all logged pieces in memory. `plan` does not count the files, and `down` leaves the last ones.
5. A write that stalls is not reported to the ranks. An evicted machine's errors reach a holder only at its next write.
6. `protocol/unsynced.m` has rings. Give it appends and removals first.

## The order of work for rings

1. `wire/ring.py`, the recovery as a pure function, and a test that tears the files at random.
2. Rings in the simulator. Its disk already loses any subset of unsynced blocks, and `--unclean` kills a job with one, two or all machines. It needs an unsynced write, and a
   referee that forgets nothing after one machine's crash.
3. Python's path, whole, with `in_rings` set only by tests.
4. The two native writers. Then turn it on, and time it.
5. `gridlink doctor` times such writes, and a true power cut is tried on separate machines. One kernel cannot show it.

## What the model leaves out

It holds for three steps and one loss, in 6.4 million states. With moves, stalls and evictions together it holds for two steps and two losses, in 16 million.
`make model` runs that with one loss.

It has one rank and one output, so it does not check the choice by stream. It has no totals, no writes other than puts, and no reader. A stalled writer stalls only in the rank.
