# A chain redecomposed in every job

`tools9/06`

**Found by** a model that read the example. An independent tester (a model) of the tools then showed on Slurm that a requeued job was refused.

**How it showed.** `chain.sbatch` passed `--redecompose` on to each later job. Each would then be an edit, with an edit's conditions, and
send a consumer's ranks back to the slowest.

**Cause.** The script submitted itself with all its arguments.

**Fix.** It leaves that one out of later jobs. A requeued job keeps it (`edits10/02`), and `gridlink run` goes on without it if it must.

**Cost.** Two lines.

**Test.** `tests/launch/test_slurm_chain_script.py`.
