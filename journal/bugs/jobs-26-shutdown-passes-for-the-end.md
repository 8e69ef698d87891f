# A node's shutdown passed for the run's end

`jobs/26`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** A model answered SIGTERM by closing and exiting with 0. The job gave 0, with 27 of 300 steps
archived.

**Cause.** Only `squeue` was asked whether an exit came with a node's loss. A command's `exec` also replaced the shell
that turns SIGTERM into 143.

**Fix.** A broker that gets SIGTERM says so at once. An exit stays undecided while one of its task's nodes is going down
or missing, until the node is back or replaced, or the job ends with 75. The command runs in a shell of its own, inside
ours.

**Cost.** One field of the heartbeat, and one more shell for each rank under Slurm.

**Test.** `test_a_nodes_shutdown_does_not_pass_for_the_end_of_its_model`, in `tests/launch/test_slurm_signals.py`.

**What failed.** The tester also proposed to refuse any close that is short of `run.end`. A model may end early on
purpose, so that was not built. A rank that alone gets SIGTERM, closes and exits with 0 has still finished.
