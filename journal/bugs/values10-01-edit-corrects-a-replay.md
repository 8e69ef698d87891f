# An edit after the upgrade changed reads that a model had to repeat

`values10/01`

**Found by** an independent tester (a model) of the last fixes to values.

**How it showed.** A job of 0.4.0 ended past a checkpoint, and the producer's ranks were changed. The consumer got `ReplayMismatch` in every job.

**Cause.** The fix of `tools9/09` keeps the old plan, but an edit begins every shard without plans.

**Fix.** The edit is refused if today's weights differ, and an exact model has both reads and puts past its checkpoint.

**Cost.** One rewind, or a job that ends at a checkpoint. Until this release has planned it, a plan with regrid workers is taken to differ.

**Test.** `test_an_edit_waits_for_a_checkpoint_or_a_rewind`.
