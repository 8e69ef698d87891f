# A spare does not replace a machine that is dead from the start

`faults/09`

**Found by** an independent tester (a model).

**How it shows.** A node dies after Slurm has given it out and before `gridlink run` begins. The job exits with 1, though it has a spare.
With `--share`, the others wait for `timeouts.stalled` and fail. 0.5.0 does the same in both cases, and nothing is lost.

**Cause.** `srun` ends a step of which one task cannot start. A `--share` spare replaces only a broker that the coordinator has known.

**Still open.** The expected failure is in `tests/known_issues/test_slurm.py`.
