# Under Slurm, an orderly stop killed the ranks at once

`launch/09`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** No rank's handler of SIGTERM ran.

**Cause.** The signal went to `srun`, which answers it by killing its step.

**Fix.** The steps are signalled through `scancel`, and each rank's shell waits for the rank. A command's own `srun`
steps are now named after the component, so that they can be found.

**Cost.** One `squeue` and `scancel` for each component that is ended.

**Test.** `test_every_rank_has_time_to_handle_sigterm` in `tests/launch/test_slurm_needs_evidence.py`.
