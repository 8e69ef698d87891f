# One start without `checkpoint_every` lost the run

`user/11`

**Found by** an independent tester (a model) of whole experiments, run as a user would.

**How it showed.** With the line back, `restart_time` was a time with no restart file, and all cuts were gone.

**Cause.** The component was taken for one that had never had checkpoints.

**Fix.** Removing the key is refused while a model has steps past a checkpoint. One that regains it keeps its earlier cuts.
Remembering the old checkpoint instead would not do: its reads are released as soon as the model joins without the key.

**Cost.** To drop the key, a job must end at a checkpoint, or be rewound to one.

**Test.** `test_checkpoint_every_is_not_dropped_past_a_checkpoint` in tests/runs/test_edits_and_cuts.py.
