# A node that was lost as a Slurm job started ended the chain

`record3/03`

**Found by** an independent tester (a model) who checked records of runs under Slurm.

**How it showed.** A spare lost power while its broker started. The job said nothing for over two minutes, and then exited with 1. Lost a moment
earlier, during the survey of the networks, it left the job waiting until Slurm noticed.

**Cause.** Only a node on which srun could not launch at all counted as lost. Once launched, srun waits. The wait for the brokers ended in a plain
`Timeout`, and the survey had no limit.

**Fix.** The survey's steps get two minutes, and any timeout of the start is a lost machine, which gives 75. Three such jobs in a row still stop
the chain. Going on in the same job with a spare was not built.

**Cost.** A broker that hangs at every start now takes three jobs to stop the chain, where it took one.

**Test.** tests/launch/test_slurm_starts.py.
