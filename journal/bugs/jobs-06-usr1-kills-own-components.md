# `scancel --signal=USR1` killed Gridlink's own components

`jobs/06`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** One signal ended a run with a stand-in. With `--full` it killed the example's script.

**Cause.** Neither set a handler.

**Fix.** All five ready-made components, and `chain.sbatch`, do nothing on USR1 and USR2.

**Cost.** None.

**Test.** `test_gridlinks_own_components_outlive_a_request_to_the_models`, in `tests/launch/test_odd_surroundings.py`.
