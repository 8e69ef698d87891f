# One killed `srun` took both copies

`jobs/24`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** After an orderly shutdown of the first node, or SIGKILL of one `srun`, `next_time` was 50, with 70
acknowledged.

**Cause.** All brokers are tasks of one `srun`, whose end has its step killed with SIGKILL on every node.

**Fix.** [A scheduler's job counts as one machine](../a-job-is-one-machine.md). A job whose brokers' step has ended also
exits with 75 now, and not with 1.

**Cost.** As for `jobs/28`.

**Test.** `test_a_killed_srun_loses_no_put`, in `tests/launch/test_one_job_is_one_machine.py`.
