# Writing a put in a job without a sync

**Problem.** A scheduler kills all of a job's processes when its first node fails, so two copies in memory are lost together. 0.7.0 therefore synced each put
on two disks, and the whole job's step took 5.5 times YAC's. But a job's end kills processes, and not kernels. A put that two machines have *written* outlives
any one machine's crash, with no sync.

**Choice.** Each holder appends each put to a log of puts, on a native thread, and no put waits for a sync. This entry has the rules, the options and the checks of safety.

## The rules

They are rules 34 and 35 of the protocol, and `protocol/put_logs.m` is their model. The names in brackets are the variants that fail.

1. **Far writes a put before it answers.** Its line thread hands the body to a writer thread, which sends `Stored`. (`far_answers_first`)
2. **The rank then has near write it, and only then commits.** It sends `WritePut` on a second local connection. A line thread at near hands the slot to the same kind of writer.
   So no record is unjudged, and no reader sees a put that only one machine has written. The native put does all this in C. (`near_spared`)
3. **Each holder has a writer and a ring of files for each 32 ranks of a shard.** A file is spent once [a later state](bases.md) covers its puts, and is then written over. (`freed_when_asked`, `freed_by_own_sync`)
4. **With too many files unspent, puts are synced** until the disks have caught up. That bounds the files.
5. **A failed write closes the put's connection.** Puts then go by the log, and that holder syncs them. They must go by the log, since only an entry
   makes that disk the newest. (`failure_ignored`, `failure_off_the_log`) A write that stalls is told to the ranks, and to the disk watch.
6. **An epoch begins with both snapshots on disk, and only its own records count.** A source that could not write its snapshot counts as one whose write has failed. (`logs_dropped`, `old_logs`)
7. **After an unclean end, the shard waits for both holders.** The source applies both logs to its state, and asks for the pieces that it lacks. A cursor moves up to its exact horizon.
   (`one_log`, `start_without_a_holder`)
8. **If both holders die while the job goes on, the shard goes on with its ranks, provided that one is back on the same boot.** (`any_kernel`, `kernel_unheard`)

For everything else, such a shard is one in memory. So its gets are native, and with `accept` or checkpoints they wait for no disk.
`down` removes the files, `plan` and the check for room count them, and `doctor` times such a write.

The writer is `wire/writer.h`, the files are in `broker/storage/put_log.py`, and the holders' part is `broker/replication/put_writes.py`.

## When both holders die and their kernels live

In a large job, neighbours share one step of srun, and one node's reboot aborts that step. So one fault can kill both holders of a shard.
A synced shard went on from its disks. A logged one counted as lost: every component started again, and one with no checkpoints ended the job.
`test_the_brokers_of_an_aborted_step_start_again_in_place` showed that.

The fact that nobody had recorded is whether a holder's kernel has lived. Each holder now has a `boot`: a digest of the kernel's boot id and the machine's name.
A holder that returns with the same one, and with a sound state of the last epoch, has all that it acknowledged. The shard's next epoch then has `start = "logs"`.
It reads what a rollback reads, but fences nobody and records no loss.

| Option | Why not |
| --- | --- |
| Make each step of srun a failure domain | It covers only that cause, and not two brokers that the kernel kills for memory. With few steps, one node would hold a copy of every shard |
| Always go on from the logs, and let living ranks find a gap | A rank that died with its machine cannot tell. Its replay would give a step two versions, with no loss on record (`any_kernel`) |
| Record a loss anyway | It would later refuse a reader with checkpoints that has lost nothing |
| Do the same when every broker dies | A coordinator that meets only new brokers cannot tell that from a requeued job on the same nodes. It begins a generation, and ranks that lived get `DataLost`. No put is lost |

The logs have puts and nothing else, so each other write needed an answer:

| Write | After a start from logs |
| --- | --- |
| Joins, vouches, schedules, checkpoints, `next_time` | They were synced already. A close now is too |
| Cursors | They are old. A living rank says where it is when it attaches. A new life has its reads marked, up to its horizon |
| Releases | They come again. Until then a holder keeps the logged steps, beyond `max_behind` |
| A guest's coupling | It is wired before the puts are applied. Otherwise a guest that attached since the last sync would lack its first steps |

A hole in both logs, or no whole file of horizons, makes the copy count as damaged. The shard is then lost, as if both machines had crashed.

Random seeds of this fault (`--aborted`) found three bugs in about 500:

- **The horizons were cleared, as after a power cut.** A living rank's get had been confirmed under the old ones, and returned with no horizon on disk.
- **A holder with a full disk did not count.** So a shard was declared lost with every put at hand. The model showed that such a holder is enough alone, even if the other's disk is newer.
- **A source that could not write its snapshot answered a retry,** when only the other holder had that put. That was a bug of rule 6, and needed no abort.

A twin of a Slurm test found a fourth. A stop that could not close a shard counted as clean, so the next job did not say where its outputs went on.

One fear was wrong. A rewind of a killed job's folder makes the next start ignore the logs, which are of an earlier history. But a rewind needs checkpoints of every producer
that cannot begin anywhere, and those have synced all puts before the cut.

## Figures of the first form

These are from before the form landed, when it was "the patch". Timed in turns with the synced form on 32 cores and one local disk, with `--in-job --accept`. Medians of three runs, with their range, in ms:

| | `whole_job`, a step | The brokers' processor time | The ranks' | `exchange small`, p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| Every put and get synced, 32 steps | 394 (384 to 517) | 4,895 (4,696 to 5,041) | 2,238 (2,213 to 2,612) | 48 (46 to 48) | 78 (68 to 83) |
| The patch, 96 steps | 163 (130 to 204) | 1,619 (1,382 to 2,477) | 1,354 (1,176 to 1,384) | 6.6 (6.5 to 7.5) | 12 (11 to 14) |

The two rows differ in their steps, to fit the time that the machine was free. The host held the processors back for 4 to 12 s of each of the patch's runs, and 1 to 3 s of the others.
The step's range overlaps that of the Python-only form below, so **the native writers have shown no gain on the whole job yet,** only on the small exchange and in processor time.
A later fix for retries is not in the timed commit. Checkpoints, `"fail"` and `"prevent"` were not timed.

### Where the rest probably goes

The processor time would allow 80 to 120 ms, so the step also waits. These counts are of `whole_job --scale eighth`, for 96 steps on a busy machine, in one run each.
It puts 2,208 MiB, so the two logs take 4,416, mostly over cached pages.

| In a job, unless it says | Synced to `.shard` files, MiB | Native calls a step |
| --- | --- | --- |
| Outside a job, `accept` | 202 | 360 |
| `accept` | 2,152 | 352 |
| `accept`, with a sync every 24 steps | 1,078 | 352 |
| Checkpoints every 24 steps | 5,246 | 327 |
| The default, `"fail"` | 1,989 | 120 |

**So the background sync writes almost half of all bytes again.** It finds about five steps' worth in the state: pieces that are unreleased or unfolded, and totals.
For the whole job that is about 160 MiB a step. The synced step suggests that the benchmark's disk takes about 1 GB/s, which would make that 160 ms.
This is an inference, and no profile. The trial's rings had no such sync, and took 86 ms. The other suspects are the writeback of 6 GB or more of logs, and the first twenty steps, which take new pages.

With checkpoints every piece must reach the disks anyway. There each byte put is written 4.4 times, counting the logs, where the limit is 0.7.0's 3.9.

### Earlier forms

Medians of three runs, in ms, on 32 idle cores with one local disk. A rough trial of rings against 0.7.0, with no horizons, locks, credit or errors of `write`:

| | `whole_job`, a step | Its processor time | `exchange small`, p50 | `exchange blocks`, p50 and p99 |
| --- | --- | --- | --- | --- |
| 0.7.0 in a job | 467 (402 to 509) | 7,309 | 47 | 237, 718 |
| Rings | 86 (85 to 103) | 2,581 | 4.3 | 51, 62 |
| Rings, where far writes only for the first node's ranks | 72 (72 to 76) | 2,245 | 4.0 | 45, 55 |
| Outside a job, with nothing on disk | 63 (63 to 68) | 1,979 | 3.0 | 41, 49 |

Logs that were only appended to, with every put going by the log and both holders' Python, and with `lost_reads = "accept"`:

| | `whole_job --steps 48`, a step | The brokers' processor time | The ranks' | `exchange small`, p50 |
| --- | --- | --- | --- | --- |
| Every put and get synced | 476 (456 to 490) | 5,725 | 2,762 | 49 (42 to 49) |
| Logs of puts, all by Python | 185 (142 to 205) | 2,299 | 1,615 | 17 (15 to 17) |

The host held the processors back badly in three of those six runs. The gain includes the gets, which no longer sync and are native.

## Rings or logs

A ring is cheap because it writes over cached pages. A log is simple because it needs no credit for slots and no new kind of base. Renaming a spent file gives both.
The writer thread's processor time for one record, in µs, on ext4 and a busy machine. Each is the median of three runs, and new files include their removal:

| Piece | New files, far | New files, near | Written over, far | Written over, near | Near by `sendfile`, new and written over |
| --- | --- | --- | --- | --- | --- |
| 8 KiB | 22 | 24 | 6 | 7 | 35, 11 |
| 192 KiB | 111 | 86 | 29 | 22 | 224, 90 |
| 1.5 MiB | 518 | 530 | 240 | 179 | 1,518, 539 |

So reuse alone gains a factor of two to four. It comes within twice the trial's ring, which took 3 to 4 µs and 92 to 138 µs with no hand-over between threads.
The whole job writes about 360 MiB a step, counting both holders, so the copies' roofline is about 50 ms of processor time, or under 2 ms on 32 cores.
This does not count writeback. A file that is removed within half a minute may never reach the disk, while one that is reused does. Only the whole job can show which matters more.

| Other option | Why not |
| --- | --- |
| A ring of slots for each rank, with unsynced bases (`protocol/unsynced.m`, 6.4 million states) | It needs credit for each slot, a spill before a slot is overwritten, locks, and a record of where an epoch's rings end. It would spare the background sync |
| The rank writes near's copy | A model's process would hold a broker's file, block on it, and need the broker's folder. Fencing, rotation and errors would exist twice. Not built, so not timed. It would use the ranks' idle cores |
| Near writes beside far, and not after it | Its record would be unjudged, and need a second write to count. That is one more wake for each put, to save one copy's latency |
| Near writes after the commit | The courier would show a put that only far's machine has written, and one crash would then refuse a reader |
| `sendfile` from the rank's segment | Two to four times the cost of `pwritev` from near's mapping, as above. It was the first form |
| Write only when a machine falls silent | It lost 21 puts, and then all 20, in the two tests of a killed job |
| Far writes only for the first node's ranks | A put is then only in far's memory once near's machine crashes |
| Map the file, so that the slot is the file | A quota would reach the model as SIGBUS |

## What is checked

| | |
| --- | --- |
| The model | It holds for two steps and two losses, in 646,000 states, and for three steps and one loss, in 6.3 million. Its variants are all caught |
| Random seeds | `python -m tests.simulator --job` puts any kind of run in a job, and drives the C writer's steps. The referee then counts a copy only once it is written, and lets one machine's crash take no put and refuse no reader |
| `tests/simulator/test_put_logs.py`, `test_aborted_holders.py` | Each holder's crash, stall and failed write, for first and native puts. A stall of all disks, the bound, a stop, the wait for an absent holder, and both holders' deaths |
| `tests/wire/test_put_writer.py` | The real thread on real files: order, failures, a takeover, torn files and reuse |
| `python -m tests.chaos --job` | A record of every call, with inexact models, on ext4 that drops unsynced writes. `kill_job` crashes one machine and kills the rest, also beside a full, stuck or failed disk. The checker takes none of that for a power cut, so it allows no lost put and no refusal |
| Under Slurm | The first node shuts down, loses power, or has its srun killed. Another node is lost, with and without `--no-kill` or a spare, with 345 MB unread on a file system that takes 20 MB/s. Every acknowledged put was there in the next job. One kernel ran all those nodes |
| A folder of 0.7.0 | Its job was killed after 100 puts. This release found all 100, put 30 more, was killed and lost one holder's logs, and found all 130 |

Two Slurm tests lose both holders' machines, which is the promise that this design gives up. They now set `durability = "disk"`, and have twins for logged shards.

## A true power cut

**The question for separate machines:** does a put survive when one kernel truly loses its cache, and every process on the other machines is then killed?
On one machine, a loop device only acts that out, and all holders share one kernel's writeback.

`tests.chaos.judge --job --gauge --durability memory` ran 17 ranks on five virtual machines of two cores, each with its own disk, at 43f5a5a7.
Three of the models do not restart to the same bits. A cut dropped whatever its machine had not synced. `python -m tests.chaos.rehearsal DIR --job` does the like in namespaces.

| Fault | Times | Result |
| --- | --- | --- |
| All are frozen, one machine loses power, and all other processes are killed. The freeze keeps a failover from syncing anything | Each machine once | No acknowledged put was lost, and no reader was refused |
| The same with no freeze, and the kill within 0.2 s of the cut's end | Twice | The same |
| All five lose power | Twice | 16 acknowledged puts were lost, so the cuts did drop the logs. The default reader got `DataLost` four times. No value was wrong |

**Every promise held,** over 2,894 steps, 32,268 puts and 61,490 gets. The longest stall was 8.8 s. That commit had [bases](bases.md) and kept files, but still one writer for a shard.
The folders were not shared, so this says nothing about a parallel file system.

## What went wrong on the way

- **The first native form had no bound, and filled a disk.** The whole job with 29 ranks, on three overloaded cores, made files of 500 MB while its syncs lagged. Point 4 came from that.
  The run went on through the full disk, and ended in good order.
- **Removing a file at the next sync but one is unsound for direct puts.** Far may have written a put that near's sync lacks, and either disk may be the source. Files now go by near's count of what both disks have.
- **Leaving synced puts out of the log lost their retries.** A retry that was no longer to be synced was answered while no disk had the put. A holder now counts such puts, and `next_time`'s query is synced. A reading found it, and no seed.
- **A closed writer kept its callbacks, and so an ended epoch's pieces.** The simulator's check for leaks found it.
- **The writer noticed an heir only by its file's mode,** which some file systems do not keep. It now looks its file up by name, which is still one call.
- **A bad piece must not end a file.** A rank that has given a put up may change its slot while near copies it. The head has its own digest, so the reader steps over such a record.
- **Readers went on five to nine reads early,** since their cursors on disk were as old as the last sync. One read is marked now. A reader with `lost_reads = "accept"` has no exact horizon, so it still repeats up to two dozen, all marked.

## What is left out

- `put_logs.m` has one rank and one output. It has no totals, readers, writes other than puts, torn records, stalls, evictions or lost disks, and it takes a kill to flush every living kernel.
- No parallel file system was tried. On NFS, each write is followed by `stat`, which should send it to the server. That is safe, but may cost as much as a sync.
  On Lustre and GPFS, a reader's lock should make a living writer's kernel flush. An eviction discards unsynced bytes before any write fails, and counts as that machine's crash.
- A start after an unclean end holds all of a shard's logged pieces in memory until its epoch begins, spent ones too. Which of them are needed is known only once both holders' states have been compared.
- After one failed write, a shard syncs its puts until its next epoch, though the disk may have room again. A disk that goes on failing loses the shard, which begins that epoch.
- One random seed, `--first 7045 --unclean --job --harsh` near 43f5a5a7, kept one mean more than the plan counts, for a reader with checkpoints that was replaying after a cut of all machines. [It needed no fault](bugs/a-read-more-than-planned.md).
- ThreadSanitizer has not seen the writer.
