# `mpirun` allowed its ranks a second after SIGTERM, and not ten

`jobs/21`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** Ranks were killed while they wrote their files.

**Cause.** SIGTERM went to Open MPI's launcher, which has a timeout of its own.

**Fix.** It goes to the ranks themselves: directly if all are on this machine, and under Slurm by a step on each node.

**Cost.** Under Slurm, that step takes about as long as Python's start. Once one rank has exited with an error, `mpirun`
still ends the others in its own time.

**Test.** `test_ranks_under_mpirun_have_their_time_after_sigterm`, in `tests/launch/test_odd_surroundings.py`.
