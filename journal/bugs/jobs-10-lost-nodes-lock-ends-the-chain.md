# A lost node's lock ended the chain

`jobs/10`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** The next job exited with 1, "Broker b2 still runs", 10 s before the lock went.

**Cause.** Only a requeued job waited for old locks.

**Fix.** Any job waits if the last one to use the folder runs no more: for `lost`, or at least two minutes. Then it
exits with 75.

**Cost.** None.

**Test.** `test_the_next_job_waits_for_a_lock_that_a_dead_node_has_left`, in `tests/launch/test_slurm_signals.py`.
