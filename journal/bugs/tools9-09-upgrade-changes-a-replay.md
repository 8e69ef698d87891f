# The upgrade changed reads that a model had to repeat

`tools9/09`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The last job of 0.4.0 ended between checkpoints. The first after it had other last bits from `conservative2`, and an
exact model was blamed with `ReplayMismatch`.

**Cause.** The choice of weights looked for half-made reads only in consumers without checkpoints.

**Fix.** It also keeps the old weights if they differ, and a model with outputs and `replay = "exact"` has or may have read past its
checkpoint. The tester's other proposal, an upgrade step alone, would have left the failure to whoever missed it.

The first form looked at the cursor itself. A second reader (a model) saw its test fail once in six under load: the replay's first get
had set the cursor back before the shard reported. A shard now notes how far each cursor had come as it resumes, and the test forces that order.

**Cost.** One more optional number in a stored cursor. In 0.5.0 a chain whose jobs never ended at a checkpoint kept the old weights: see `edits10/04`.

**Test.** `tests/runs/test_replay_across_the_upgrade.py`, on a folder that 0.4.0 wrote.
