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
  many runs with right weights out, so it was not done. A rank that had yet to make such a read gets the right values,
  while the others keep what 0.4.0 gave them. With checkpoints, all ranks make the read again.

Tried on a run of 0.4.0 with a map and a fill, whose producer was two steps ahead: the new plan needed a producer rank that
nobody had needed, and whose steps were gone. Those two reads raised `StepReleased`, and later ones were right.
So a shard now keeps its old plan in that case (`values2/01`), until an edit at a stop where no read would lack them.

**Grids.** The run's pieces and the model's restart files belong to the old grid. So the run or recording keeps it and warns
at each join, as one of 0.3.0 does. A grid that the model's own code makes needs `parallels=True` instead, if 0.4.0 guessed that.

**Test.** `tests/runs/test_stored_weights.py`, on a folder that 0.4.0 wrote.
