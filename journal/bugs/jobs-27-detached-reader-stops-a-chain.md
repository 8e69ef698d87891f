# A detached reader stopped a chain that advanced

`jobs/27`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** Jobs that began at t=0, 152 and 292 were said to show no progress.

**Cause.** Progress was measured by the checkpoints of all components that take them.

**Fix.** A detached one without outputs does not count.

**Cost.** None.

**Test.** `test_a_detached_reader_does_not_hide_a_chains_progress`, in `tests/launch/test_what_counts_as_finished.py`.
