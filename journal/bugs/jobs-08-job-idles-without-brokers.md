# A job idled without its brokers after SIGTERM

`jobs/08`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** After `scancel --signal=TERM`, `run` waited six times `lost` and exited with 1.

**Cause.** The status 0 of the brokers' step passed for running.

**Fix.** The job stops in good order, with 75, as soon as its first node's broker has had SIGTERM. Any end of the step
gives 75 too.

**Cost.** None.

**Test.** `test_sigterm_to_all_its_steps_leaves_the_run_to_the_next_job`, in `tests/launch/test_slurm_signals.py`.
