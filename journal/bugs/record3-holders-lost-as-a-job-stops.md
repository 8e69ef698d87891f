# Holders that were lost as a Slurm job stopped ended the chain

**Found by** an independent tester (a model) who checked records of runs under Slurm, once, under `recover = "together"`.

**How it showed.** Both holders of a shard were lost after the last rank had exited. `run` gave `NotSaved` and status 1, though a next job
would have gone on. With synced puts it did the same.

**Cause.** `NotSaved` gave 75 only if the job was already leaving for a lost node.

**Fix.** It also does if the run recovers together, or a broker is lost and no saved step is known to be gone. The next job finds every disk
in the folder. Each component must have a command and be able to restart, since that job may have to repeat steps.

**Cost.** Under `together`, a disk that fails at every stop takes up to three more jobs to end the chain.

**Test.** `test_a_chain_outlives_both_holders_of_a_shard_that_are_lost_as_a_job_stops`, in tests/launch/test_slurm_losses.py.
