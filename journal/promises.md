# Checking the promises after the new step

## The problem

The chaos run checks conservative reads and means while machines fail. It had nothing to say about merges,
expressions, rewinds or edits, and it could not be run on separate machines without collecting files by hand.

## What the record checks left out

| Promise | Gap | Now |
| --- | --- | --- |
| Values of merges, expressions, units, weights, sums, extremes, fills, scalars and totals | Scripted, one feature at a time | Generated run files, every cell against numpy |
| A rewind or branch forgets exactly the puts from its cut | One fixed run file | Each history of a generated run puts other values |
| Edits, halos, ranks without cells, late checkpoints, `run.begin` and `run.end` | Scripted only | Drawn for each generated run |
| A frame is the caller's to change; `out=`; any memory layout in a put | Frames were only kept | Changed, kept and read into, in both harnesses |
| A broker that starts, or a `down`, on a stuck disk | Only live brokers met one | Two more faults |

Still without a record check: how soon an error comes, how soon a held put goes on, and the brokers' memory on separate
machines. The bound on storage is loose: at Halvard size it allows 51 GB, against 0.36 GB for two copies of a step.

## What was found

110 generated runs, with 183,000 frames, 350 rewinds and 96 branches, found no wrong value. Nor did the chaos runs. Every breach came
from reading the code for one promise, and then trying one slip.

| Slip | What happened | Test in `tests/runs/` |
| --- | --- | --- |
| Two data folders change places between jobs | A broker offered its copy as the source and erased it. The shard began empty, and the other copy was erased too | `misplaced_disks` |
| A disk from before an edit returns after a power cut | It was taken for the shard's, and the run ended in `DataLost` for good | `misplaced_disks` |
| A power cut under `replay = "rewind"` | The steps to compare with were gone, so nothing rewound, and two versions mixed | `inexact_after_a_power_cut` |
| A backup is copied over a run that has gone on | Old records served a later history's steps | `restored_records` |
| A map file is written anew under its name | Ignored, until any edit brought it in, also for reads made again | `map_changed_in_place` |
| The locks of a live run are removed | `down` stopped nothing, and `up` started a second set of brokers | `slips` |
| `NotSaved` for a put that did not wait | The only copy of the piece was dropped, so no call could be made again | `retried_receipts` |
| A script restores SIGPIPE | `sendfile` killed the rank when its far holder died | `slips` |
| A model with checkpoints is detached | Its checkpoints waited for gets that it could not make | `detached_model` |

These held: the archive through five power cuts; the bits of second order, vectors, strays and merges on real grids,
with other ranks and a lost broker; a lowered `run.end`; disks that were not mounted for two starts; and a model that
makes numpy's warnings errors.

## Seen and left

- A guest's `max_behind` is not checked against the disks, nor one that is raised in the first job after 0.3.0.
- A script that restores SIGPIPE only after `join` still dies of it.
- After `recover` from a seed that was away, brokers that kept running may ignore its coordinator, whose term is too low.
  The manual therefore has them restarted, which also puts their later epochs on disk, where they are noticed.
- A namesake that reaches a new coordinator before the live broker does still displaces it.

## A second reading

| Slip | What happened | Now | Test |
| --- | --- | --- | --- |
| An interrupt at a get's end, then `close` | The next life began after that read | `Close` names the read. A signal after the return is the caller's | `interrupted_then_closed` |
| A live broker's name is used again | It was displaced | It is asked, and has 1.5 s to answer. A heartbeat would not do, since it may be a dead broker's last | `name_in_use` |
| `cluster.sqlite` is removed | `down` succeeded | It fails. Writing the records back was not tried: the path may be another run's by then | `removed_records` |
| `max_behind` is raised | Never checked | Checked once. A check in every job could refuse a run that only needs to drain | `raised_max_behind` |
| `recover` from a seed that missed a move | The only copy's broker was refused for good | Within one generation, the disks decide | `recovery_from_a_stale_seed` |
| Old records, and a shard that has waited | Waiting raised its epoch, so later disks passed | Epochs without holders do not count | `restored_records` |
| A power cut in a synced run | `replay = "rewind"` rewound, though no put was lost | Only a rollback counts | `inexact_after_a_power_cut` |
| Two cancellations overtake their gets (seed 1600423, one of 500) | The first get displaced a wait for credit, and the put raised `NotSaved` | Every earlier ticket counts as given up | `overtaken_gets` |

## Separate machines

A fetch of every machine's files was too small for the records, and a destroyed machine takes its own along. So one
machine that no fault strikes hands out the workload, fixes the last step, and takes in the records over HTTP. No list of
faults is needed: `timeouts.lost` is longer than any of them, so that every error is a breach. This has been rehearsed
in namespaces, on five and on seven machines.

## The check on the finished code

On one host with 32 cores, and with fresh seeds. The three commits differ only in a broker's last log lines, the viewer's
events, and the fix below.

| Run | Commit | Faults | Puts | Gets | Verdict |
| --- | --- | --- | --- | --- | --- |
| Halvard size, 962 ranks in 60 namespaces, mixed faults | f40bc42 | 23 | 210,138 | 345,452 | Held |
| The same, dense, with crashed machines | 8e4859c | 9 | 96,345 | 153,454 | Held |
| The same, in blocks, with a producer that stays dead | db6a02f | 1 | 49,922 | 78,968 | Held: 1,724 `PeerLost`, after 60 s |
| `make promises`; the counts are of its nine chaos runs | 8e4859c | 121 | 92,915 | 163,171 | 14 of 14 held |
| Four chaos runs with frames over 2 MB | f40bc42, 8e4859c | 151 | 12,160 | 18,432 | Held |
| 36 generated run files; the counts are of the 35 | 8e4859c | 487 | 61,516 | 60,563 | 35 held, and seed 6487309 failed |
| 42 more, after the fix | db6a02f | 548 | 91,924 | 78,883 | Held |

**The breach.** A consumer gained `checkpoint_every` in an edit, and no job had run since the edit before. Its cursors were
still in the carryover, so it was told to restart from the run's beginning, and got `StepReleased`. No value was wrong.
The test is `checkpoints_gained_late`.

**The newest paths.** The standing workloads have few frames over 2 MB, hence the four runs, which had 104 levels. They built
5,996 frames ahead, made 447 rings, and wrote ahead 1,602 times, through power cuts and full and stuck disks. With the three
thresholds at their least, 53 more faults and 8 rewinds held. So did these:

- 100 gets broken off at one function's entry after another, and then `close`, some with a failover;
- a ring written over by refused puts while its consumer was frozen;
- a namesake of a holder in mid-run, also with the holder frozen or the coordinator killed.

**Seen and left.**

- A power cut forgot up to four reads of a synced run, and none after two seconds of rest. No page promises a number.
- A get that is broken off at its very end can let a held put through. If the rank then closes, it is more than `max_behind`
  behind, so its subscription ends and its unread steps go, as if the put had been held at the `close`.

**Only scripted tests, and no check of a record:** how soon an error comes or a held put goes on; `PeerStalled` and deadlocks;
`DataLost` beyond the survived faults; a refused registration or a put out of order; vectors, strays, map files, `valid`,
`initial` and `coverage`; merges and expressions in Fortran, and the C client; Slurm's spares. This check did not use
separate machines or real grids.

**Once more, at 7f64d02.** `make promises` held 14 of 14 (seed 903681). Of 2,701 harsh, mixed simulator seeds from 3000000, none failed.
Reading a492388 found one fault, since fixed: with 100 shards or more, `saved_in` is committed before the last placements. If the
coordinator dies in between, `down` succeeds with shards not recorded as closed. The simulator showed it with two writes to a swap,
and no longer did once `Stopping.finish` returned after closing the shards, and not before.

## The check of 0.6.0

A tester who wrote none of the source made this check, with a load and a checker that share only the namespaces and loop
disks of `tests/chaos`. [record-check.patch](record-check.patch) has their code. After `git apply`, `record-check/all.sh .`
repeats the last table below. It needs root and 32 cores.

### What is promised, and how each was checked

The numbers are those of [the manual's page](../docs/promises.md). The brief's five promises are 1 to 5.

| Promise | The record must show |
| --- | --- |
| 1. An acknowledged put is saved | A new life's `next_time` is past every acknowledged put, and past none that was never begun. Only a rewind, or a power cut with copies in memory, excuses one, back to the checkpoint. No get returns before its puts began |
| 2. A read holds its own step, whole | Values, missing cells, fractions and window are those of the puts that `lag`, `mean` or `between` names. Masked cells hold 1e30, and the arrays of puts and frames are overwritten at once. A read made again has the same bits |
| 3. Order, with no gap or duplicate | Every read is made. One made again has `repeated`. `next_time` passes no get that cannot have returned. A get out of order raises, as does a differing replay, and any call of a replaced life |
| 4. A slow consumer holds its producers | When a put returns, each rank that needs it has begun the get `max_behind` reads before |
| 5. A wait that cannot end fails | A dead producer gives `PeerLost` that names it, within 10 s after `lost`. Every other error has its documented cause. A get that timed out left `out` unchanged |
| 6. A run resumes from its checkpoints | `restart_time` is no earlier than the last complete checkpoint or cut, and every rank had begun it. Under `together`, each read holds the version that stands in its history, and never two |
| 8. A supervised run finishes | Steps go on and two copies are back after each round of faults. The end has status 0 and leaves no process, and no broker has a traceback |
| The archive misses nothing | After a chain of `--for` jobs, with kills and pauses, every daily and monthly file has the last history's values |

**Not checked here:** promise 7, on guests; the bound on storage, except by `tests.chaos`; slow, full and stuck disks; both holders
lost; spares, Slurm and `recover`; interrupts; edits and branches; methods but the conservative one; merges; polygon grids; C, Fortran
and OASIS; TLS; upgrades; separate machines. [The last check](the-last-check.md) says what else was run.

### Method

- **Load.** Three coupled models, a river that puts ahead, and three pure consumers: 16 ranks on five machines, or three brokers on one.
  At Halvard's size there are 967 ranks on 60 machines, with 20 fields each way. A seed draws lags, periods, `between` rules, `max_behind`
  and delivery. Half the gets use `out=`, a third poll, and 30% of puts do not wait. Under `together` each life puts other values.
- **Programs.** The unchanged `gridlink broker`, `broker --share` and `run`. Each machine has a network namespace, and a disk that drops
  unsynced writes.
- **Faults,** up to four at once. Ranks, models, brokers and machines are killed or paused. A machine is cut off one way or both, a link is
  cut, or the network is split. A frozen rank is replaced. There are `down`, SIGTERM and power cuts. A disk returns good, old, empty or damaged.
- **Record.** Each rank notes every call before and after it. For each field of a frame it notes a sum with a random weight for each cell. The
  checker imports nothing of Gridlink, and computes those sums from the recorded puts with its own geometry.
- **Planted breaches.** 24 were planted in a sound record, one at a time, such as one cell off by 1e-6, a stale mean, a lost put, an unmarked
  duplicate, and a put one read too far ahead. The checker named each.
- **Walks.** One producer and one reader make one call at a time against an exact oracle, with restarts, killed brokers and rewinds in between.

A rank that is killed between a get's return and its note of that cannot be told from one killed inside the get. Such a get counts as made, if its
puts had begun.

### What was found

Each has a script on the real programs, which passes with its trigger left out.

| Find | Promise | Outcome |
| --- | --- | --- |
| 1. After a power cut, a replay that raises `ReplayMismatch` is still saved and served. Two consumers read 1.0 and 2.0 for one step | 1, 3 | **Open.** It was [chosen](digests-on-disk.md), but the manual said the opposite. It is now a known issue |
| 2. With `between`, a new life could skip gets | 3 | Fixed in 2a8da6b2, except that one skipped get may pass |
| 3. A rewind kept the put ahead of a cut rank by rank. After one crash, a frame was half of each history, and the job exited with 0 | 6 | Fixed in c7ed3bdf |
| 4. A power cut lost that put, after a reader had used it and made its checkpoint | 6 | The same |
| 5. A changed model that restarted before that put got `ReplayMismatch` | 3, 6 | The same |
| 6. Since that fix, the manual's loop cannot end a `--for` job under `together` with a `between` reader, as it lacks the last put | 8 | **Open.** It fails loudly, and the manual shows the put |
| 7. That fix also refused a rewind to a sound cut | 6 | Fixed in e01c72fd |

Random faults showed 1 and 3, and walks 5 and 7. Reading the code gave the others.

Before the final code, 73 small runs had 1,676 faults and 812,566 gets, and five at Halvard's size held. Twelve small runs failed. Three
were finds 1 and 3. The other nine were the harness's own faults:

| Runs | Fault of the harness |
| --- | --- |
| 3 | It could not reach the brokers of `gridlink run` |
| 2 | It did not know the `PeerLost` that tells a rank that its component is being restarted. A third, among the finds, met the `ReplayMismatch` by which a join asks for a rewind |
| 1 | It took the rounding of float32 to be independent between cells that share a source |
| 1 | It made a cut out of two histories' checkpoints |
| 1 | It took a killed, unsaved put for the version that stands |
| 1 | It drew a run file with a cycle of waits, which was rightly refused |

Since find 1 was open, these runs tried no differing replay of a step that a power cut took. The patch's load now does.

### The final code

This is 225da7b6, with seed 8050, run once on one host with 32 cores. It took 486 s.

| Run | Faults | Puts | Gets | Verdict |
| --- | --- | --- | --- | --- |
| Halvard's size in blocks, with a machine killed and a power cut | 7 | 93,415 | 133,557 | Held |
| Dense, synced to disk, with a machine killed | 6 | 68,525 | 96,044 | Held |
| Dense, `together` under `--share`, with a machine killed and one rewind | 3 | 71,142 | 99,081 | Held |
| In blocks, `together` under `--share`, with a broker and a rank killed and one rewind | 4 | 70,196 | 97,246 | Held |
| 13 small runs, with 22 rewinds | 182 | 41,744 | 80,357 | Held |
| `tests.chaos --halvard`, with machines killed | 3 | 51,201 | 80,987 | Held |
| `gridlink demo --full`, 50 short steps, in blocks and dense | | | | 1,492,732,800 values each, none wrong |
| Two chains with the archiver | 36 | | | All 186 files right |
| Six walks | | | | Held |
| Planted breaches | | | | 24 of 24 caught |
| The scripts of finds 1 to 6 | | | | 2 to 5 pass. 1 and 6 still fail |

Of the 506,285 gets in the first five rows, 159,441 were between puts, 77,100 were means, 273,876 had a lag, and 250,812 used `out=`.

### Leads with no script

- Under `recover = "alone"`, a reader without checkpoints may have read a put ahead that a power cut then takes. After `gridlink rewind`, it may not
  go back to read the new one.
- `gridlink check` accepts two models with `lag = every` and `max_behind = 1` both ways. If both put before they get, they raise `Deadlock`, whose first
  advice is to put before getting.
