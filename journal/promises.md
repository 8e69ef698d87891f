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
