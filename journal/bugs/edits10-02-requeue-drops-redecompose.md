# An early requeue dropped `--redecompose`

`edits10/02`

**Found by** an independent tester (a model) of the last fixes to edits.

**How it showed.** A job of `chain.sbatch` was requeued as it started. Its ranks' new cells were then refused, and the chain ended.

**Cause.** `tools9/06` was fixed twice, in the script and in `gridlink run`. The script took any requeue to mean that the cells had changed.

**Fix.** The script's line is gone. Both testers' scripts pass on Slurm.

**Cost.** A job that is requeued after an orderly stop makes the edit once more.

**Test.** `tests/launch/test_slurm_chain_script.py`, whose requeued case had asked for the bug. It now fails with that line.
