# A node that rebooted or was set down as a job started ended the chain

`jobs31/03`

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** A spare lost power as its broker or the survey started, and ten seconds later came back or was set down. The job gave 1.

**Cause.** The fix of `record3/03` covered only silence. Any srun that ended still counted as a failure of Gridlink's own.

**Fix.** A start is Gridlink's failure only if the first node's step fails, or a task exits with an error of its own. Any other end of a step
is a lost node, whatever srun's words, and gives 75.

**Cost.** A task that is killed at every start, or a step that Slurm refuses on other nodes alone, takes three jobs to stop the chain.

**Test.** `test_so_it_does_if_srun_notices`, in tests/launch/test_slurm_starts.py.
