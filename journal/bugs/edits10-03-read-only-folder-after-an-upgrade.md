# After an upgrade, a producer with a read-only run folder could not join

`edits10/03`

**Found by** an independent tester (a model) of the second fix of `parts8/06`, which caused it.

**How it showed.** `join` raised `OSError` in every job, in a container that mounted the folder read-only.

**Cause.** Every producer of a run of 0.4.0 is marked as unknown, and only its own rank 0 removed the mark and its readers' gate.

**Fix.** If it cannot, the supervisor does, when the run's status shows that rank.

**Cost.** In that one job, the supervisor asks for the status at each tick until those producers have joined.

**Test.** `test_after_0_4_0_a_model_need_not_write_to_the_runs_folder`.
