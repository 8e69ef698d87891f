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
