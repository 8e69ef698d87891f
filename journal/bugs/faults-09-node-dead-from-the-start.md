# A spare does not replace a machine that is dead from the start

`faults/09`

**Found by** an independent tester (a model).

**How it shows.** A node dies after Slurm has given it out and before `gridlink run` begins. The job exits with 1, though it has a spare.
With `--share`, the others wait for `timeouts.stalled` and fail. 0.5.0 does the same in both cases, and nothing is lost.

**Cause.** `srun` ends a step of which one task cannot start. A `--share` spare replaces only a broker that the coordinator has known.

**Fix.** Under Slurm, the nodes on which the first step cannot start are left out, and each costs a spare. A `--share` spare takes a share that nobody has
claimed for `timeouts.lost`, and the machine is refused if it then comes.

**Tests.** `tests/launch/test_slurm_losses.py` and `test_lost_shares.py`.
