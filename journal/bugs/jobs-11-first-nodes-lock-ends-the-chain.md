# A requeued job met its first node's lock

`jobs/11`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** It exited with 1, "Another `gridlink run` is using".

**Cause.** The supervisor's own lock was taken before the wait for the brokers'.

**Fix.** One wait, [`jobs/10`'s](jobs-10-lost-nodes-lock-ends-the-chain.md), covers both.

**Cost.** None.

**Test.** `test_the_next_job_waits_for_a_lock_that_a_dead_node_has_left`, in `tests/launch/test_slurm_signals.py`.
