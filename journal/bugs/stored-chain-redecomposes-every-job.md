# A chain redecomposed in every job

**Found by** a model that read the example. It was not shown on Slurm.

**How it showed.** `chain.sbatch` passed `--redecompose` on to each later job. Each would then be an edit, with an edit's conditions, and
send a consumer's ranks back to the slowest.

**Cause.** The script submitted itself with all its arguments.

**Fix.** It leaves that one out. A first job that Slurm requeues still has it, and after a crash is refused with the way forward.

**Cost.** One line.

**Test.** `tests/launch/test_slurm_chain_script.py`.
