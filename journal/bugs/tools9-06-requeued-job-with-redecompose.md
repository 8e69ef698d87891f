# A chain that was given `--redecompose` did not survive a requeue

`tools9/06`

**Found by** an independent tester (a model) of the operator's tools, on a real Slurm.

**How it showed.** The requeued job exited with 1: its cells could not change, since its last job had not ended with `down`.

**Cause.** Slurm starts the job again with the same options, though its first start had made the change.

**Fix.** If a requeued job is refused that option, it goes on without it, and says so. It does try, since it may have been requeued before it
began. Edits of the run file are still refused, and so is the join of a rank with other cells.

**Cost.** None.

**Test.** `test_so_does_one_that_was_given_redecompose`, in `tests/launch/test_slurm.py`.
