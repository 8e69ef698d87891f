# Under Slurm, SIGKILL reached only `srun`

`jobs/20`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** A rank that trapped SIGTERM ran on beside its next life, and outlived the job's `run`.

**Cause.** Only the process group of `srun` was killed.

**Fix.** Whenever a task is ended or has crashed, `scancel` kills its steps. The next life waits until Slurm lists them
no more, for up to 10 s, unless a node is lost.

**Cost.** One `squeue` for each such task.

**Test.** `test_a_rank_that_ignores_sigterm_is_dead_before_its_next_life`, in `tests/launch/test_slurm_signals.py`.
