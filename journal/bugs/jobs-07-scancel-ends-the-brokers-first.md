# `scancel` ended the brokers before `down`

`jobs/07`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** A model's last checkpoint hung, and `run` exited with 1 and `NotSaved`.

**Cause.** Slurm signals every step, and the brokers left at once.

**Fix.** Under `run` in a Slurm job, a broker serves for 20 s after SIGTERM, or until the stop.

**Cost.** Under `recover = "together"`, a broker that no stop reaches has 10 s to write, where it had 30.

**Test.** `test_a_cancelled_job_lets_its_models_finish_a_step_and_stops_in_good_order`, in
`tests/launch/test_slurm_signals.py`.
