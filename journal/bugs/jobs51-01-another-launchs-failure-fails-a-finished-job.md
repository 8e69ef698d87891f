# Another launch's failure restarted a finished model, and failed its job

`jobs51/01` and `jobs51/02`. **Found by** an independent tester (a model) of Slurm jobs. Both were regressions, in no release.

**How it showed.** The model finished and every read was made. It was then run again `--restarts` times, and the job gave 75:

- 01: `srun ./ocean >> ocean.log 2>&1 && tail ocean.log`, where the log still held an earlier job's "task 1 launch failed".
- 02: `(srun ./ocean && srun -o plots/out.%t ./plot) || true`, with no plots/.

**Cause.** [The attempt to see a step that lacks a task](record4-srun-outlives-a-failed-launch.md) believed that line wherever in the command's output it came from.

**Fix.** The attempt is undone, since no decision may rest on what a model prints.

**Cost.** The older bug is open again.

**Test.** `test_another_launchs_failure_restarts_no_model` in tests/launch/test_failed_launches.py, on a real Slurm. I saw both cases fail with the attempt's patch.
