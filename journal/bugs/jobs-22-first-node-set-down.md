# A job whose first node was set down was not requeued

`jobs/22`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** The job ended as failed, and the chain with it, in silence.

**Cause.** The other nodes requeued only a job that idled on. A living first node reports its killed script, which ends
the job.

**Fix.** After SIGTERM, if the run has not been stopped, three nodes look whether the first is down or silent. They then
requeue the job, unless Slurm gives no reason for its end, as after `scancel`.

**Cost.** None.

**Test.** `test_a_job_whose_first_node_is_set_down_is_requeued`, in `tests/launch/test_slurm_signals.py`.
