# What a resumed run does when its weights or grids were wrong

The fixes of `values/02`, `03`, `06`, `07`, `10`, `12`, `14`, `16`, `reports/11`, `12` and `clients1/08` change stored plans.
Those of `values/08`, `09` and `11` change a few grids.

**Plans.** A plan's name now ends in the revision of the weights, so a resumed run makes each plan again, and its brokers
log that. One get always uses one plan. Edits still look at the old plan to learn which pieces were kept.

- Keeping the old plans would go on with wrong values.
- Renaming only for the affected settings would spare most runs the planning. But `values/16` depends on how the ranks
  gave their grids, which the name cannot know. Plans that were right come out with the same weights anyway, apart from
  the last bits of second order.
- Refusing a run whose ranks stopped at different reads would keep old and new apart across ranks too. It would also shut
  many runs with right weights out.

**Which plan a job goes by.** Producers kept steps only for the old plan, and some ranks may have made a read that others have
not. So each consumer shard makes today's plan, asks its producers what they keep, and reports. The coordinator then stores one
verdict for the input and the job. It keeps the old weights if any read would lack cells, or if the plans differ and a read is
half made or must be replayed exactly. The shards then subscribe for both plans, so that a later job can replace them. That verdict is final.

- Each shard choosing for itself was the first fix of `values2/01`. It mixed both in every read.
- Changing over at a read, within the job, would shorten the time on wrong weights. But a shard's ranks are at different reads,
  and may go back to a checkpoint, so every part of the read path would need two plans at once. It was not built.
- Having the launcher choose does not serve machines that share no folder.
- Failing the saved reads would lose them.

The choice was tried by hand on folders that 0.4.0 wrote: the coordinator killed at three moments of the first job, every broker
killed before and between its reads, a rewind and a branch while the old weights were kept, a rewind after they were replaced, and
the last three with a merge. No read was lost or had both. A consumer whose checkpoint is still among 0.4.0's steps keeps them
for a further job. For a shard that 0.4.0 never planned, see `stored/03`.

**Grids.** The run's pieces and the model's restart files belong to the old grid. So the run or recording keeps it and warns
at each join, as one of 0.3.0 does. A grid that the model's own code makes needs `parallels=True` instead, if 0.4.0 guessed that.

**Test.** `tests/runs/test_stored_weights.py`, on a folder that 0.4.0 wrote.
