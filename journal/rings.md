# Writing a put in a job without a sync

**State.** None of this is in the product, which still syncs every put in a job. Logs of puts, with native writers, work from end to end in
[a patch](paths/put-logs.patch). **Begin there, with [what remains](#what-remains-before-it-may-be-the-default).** **It misses the aim:** the whole job's step is 163 ms, or 0.41 of the synced one.
The small exchange meets its aim, at 0.14.

**Problem.** A scheduler kills all of a job's processes when its first node fails, so two copies in memory are lost together. 0.7.0 therefore syncs each put
on two disks, and the whole job's step takes 5.5 times YAC's. But a job's end kills processes, and not kernels. A put that two machines have *written* outlives
any one machine's crash, with no sync. The aim is 0.25 of the synced step, about 115 ms, and then YAC's 72 ms.

## What the patch builds

It is rule 34 of the protocol, and `protocol/put_logs.m` is its model. The names in brackets are the variants that fail.

1. **Far writes a put before it answers.** Its line thread hands the body to a writer thread, which sends `Stored`. (`far_answers_first`)
2. **The rank then has near write it, and only then commits.** It sends `WritePut` on a second local connection. A line thread at near hands the slot to the same kind of writer.
   So no record is unjudged, and no reader sees a put that only one machine has written. The native put does all this in C. (`near_spared`)
3. **Each holder has one writer and one series of files for a shard.** It begins a file every four steps. Near has both holders sync the shard every dozen steps, in the background.
   A file is spent once both disks have its puts, and is then renamed and written over. (`freed_when_asked`, `freed_by_own_sync`)
4. **With more than ten files unspent, puts are synced** until the disks have caught up. That bounds the files at about 48 steps.
5. **A failed write closes the put's connection.** For the rest of the epoch, puts go by the log, and that holder syncs them. They must go by the log, since only an entry
   makes that disk the newest. (`failure_ignored`, `failure_off_the_log`) A write that stalls is told to the ranks, and to the disk watch.
6. **An epoch begins with both snapshots on disk, and only its own records count.** (`logs_dropped`, `old_logs`)
7. **After an unclean end, the shard waits for both holders.** The source applies both logs to its state, and asks for the pieces that it lacks. A cursor moves up to its exact horizon.
   (`one_log`, `start_without_a_holder`)

For everything else, such a shard is one in memory. So its gets are native, and with `accept` or checkpoints they wait for no disk.
`down` removes the files, a live `plan` and the check for room count them, and `doctor` times such a write. The manual and the promises are rewritten.

The writer is `wire/writer.h`, the files are in `broker/storage/put_log.py`, and the holders' part is `broker/replication/put_writes.py`.

## Figures

Timed in turns with main on 32 cores and one local disk, with `--in-job --accept`. Medians of three runs, with their range, in ms:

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

## What is tested

| | |
| --- | --- |
| The model | It holds for two steps and two losses, in 645,000 states, and for three steps and one loss, in 18.8 million. That takes five minutes. All ten variants are caught |
| Random seeds | `python -m tests.simulator --job` puts any kind of run in a job, and drives the C writer's steps. The referee then counts a copy only once it is written, and lets one machine's crash take no put and refuse no reader. About 690 seeds in a job, of ten kinds, found one leak, which is fixed. Most ran before the last two fixes |
| `tests/simulator/test_put_logs.py` | Each holder's crash, stall and failed write, for first and native puts. A stall of all disks, the bound, a stop, and the wait for an absent holder. Five mutations are noticed |
| `tests/wire/test_put_writer.py` | The real thread on real files: order, failures, a takeover's mode, torn files and reuse. With the tests of a job's real brokers, they are clean under AddressSanitizer and UBSan |
| Real processes | A killed job loses either holder's logs, and keeps 90 puts and their mean. The earlier trial of 130 steps holds without b0's or b1's logs, and gives no wrong value without any. Seven files of `tests/failover`, with 165 tests, passed with a job's variable set |
| Existing tests | `make lint`, `tests/wire` and thirteen of the simulator's files pass. Of 76 tests of Slurm's losses, the first node, groups, a job and `doctor`, 62 pass, [three fail](#what-remains-before-it-may-be-the-default), and 11 were not reached |

One existing test changed: `test_a_killed_srun_loses_no_put` no longer looks for the notice that each put is synced, since that notice is gone.

## What went wrong on the way

- **The first native form had no bound, and filled a disk.** The whole job with 29 ranks, on three overloaded cores, made files of 500 MB while its syncs lagged. Point 4 came from that.
  The run went on through the full disk, and ended in good order.
- **Removing a file at the next sync but one is unsound for direct puts.** Far may have written a put that near's sync lacks, and either disk may be the source. Files now go by near's count of what both disks have.
- **Leaving synced puts out of the log lost their retries.** A retry that was no longer to be synced was answered while no disk had the put. A holder now counts such puts, and `next_time`'s query is synced. A reading found it, and no seed.
- **A closed writer kept its callbacks, and so an ended epoch's pieces.** The simulator's check for leaks found it.
- **A bad piece must not end a file.** A rank that has given a put up may change its slot while near copies it. The head has its own digest, so the reader steps over such a record.
- **Readers went on five to nine reads early,** since their cursors on disk were as old as the last sync. One read is marked now. A reader with `lost_reads = "accept"` has no exact horizon, so it still repeats up to two dozen, all marked.

## What remains before it may be the default

Applying the patch makes it the default, so do these first.

**Three tests of `tests/slurm/test_slurm_losses.py` fail, and are unchanged**

- `test_the_brokers_of_an_aborted_step_start_again_in_place` shows a true regression. One node's loss aborts a step that five brokers share, so both holders of a shard die of one fault.
  A synced shard went on from its disks, with its ranks. A logged one counts as lost, and every component starts again from its checkpoint. One with no checkpoints would end the job.
  At first the job always ended, until a silent holder could be replaced once its partner had ended. The fix is to start from disks and logs within the generation, with no fence, when a
  holder is back on the same boot of the same host. That needs the boot's id in the placement, cursors that may be a dozen steps behind living ranks, and the model and a simulated fault first.
- `test_spares_replace_both_holders_of_a_synced_shard` and `test_puts_that_cannot_be_replayed_outlive_both_their_holders` lose both holders' machines, which is the promise that this design gives up.
  They should set `durability = "disk"`, and get twins for logged shards, with a second reader. With that setting the first passes.
  The second fails on three cores even without the patch, where 0.7.0 passes: its viewer seems to make all its reads in the first job. So it says nothing about the patch yet.

**Speed**

1. Find the missing 50 ms. Time the whole job for 288 steps with `STEPS_A_SYNC` at 12 and 24, with `_SPARE_FILES` at 0, and with no sync and no bound. The last is unsafe, and shows the floor. Record the disk's bytes and the kernel's dirty pages.
2. If the sync is the cause, write a *base* into the log instead: the frozen state and its totals, unsynced, naming its pieces by digest. Sync only when old pieces pin files.
   The joiner must then offer its base, since the source's machine may be the one that crashed. `protocol/unsynced.m` has those rules.
3. With checkpoints, let a full file become the kept copy by one `fdatasync`. That would bring the 4.4 bytes to an estimated 2.5.
4. Time checkpoints, `"fail"`, `"prevent"`, `exchange blocks`, and 128 ranks to a broker, where one writer for a shard may be too few. Then rewrite `docs/performance.md`, and the README's line on jobs.

**Safety**

5. On NFS, a killed writer's last bytes may reach the server after the next job has read its files. Nothing waits for that. Each write is followed by `fstat`, which should flush it there, at the price of a sync. Neither was tried.
   An eviction loses unsynced bytes before any write fails, and the manual must say so.
6. The writer notices an heir only by the file's mode. On a file system with no modes it must check the name too, as `FolderDisk` does.
7. A true power cut on separate machines, and a chaos record with killed jobs, and with stalled, full and failing disks. Chaos has no job mode yet. Nobody but the author has read the patch.
8. `repro/jobs/24` and `28` were not run, and nor was a folder that 0.7.0 left after a killed Slurm job, beyond the stored fixtures.
9. The whole suite, with the rest of `tests/slurm`, `tests/oasis` and the upgrade tests. ThreadSanitizer has not seen the writer. `doctor`'s new finding and the plan's new count have no tests of their own.

**Room and memory**

10. Recovery holds every logged piece in memory, spent ones too: up to 48 steps. It should list them, and read only those that it applies.
11. A file ends only at a tick, so one may hold more than four steps, and the plan's 48 is no strict bound for fast steps. `plan` without `--dir` does not count the files.
12. After one failed write, a shard syncs its puts until its next epoch, though the disk may have room again.
13. Near has one more connection for each rank, which `doctor`'s limit of open files does not count.

## What the model leaves out

`put_logs.m` has one rank and one output. It has no totals, readers, writes other than puts, torn records, stalls, evictions or lost disks, and it takes a kill to flush every living kernel.
