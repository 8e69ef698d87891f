# A broker that could not start ended a supervised run

`storage/10`

**Found by** an independent tester (a model) of storage.

**How it showed.** One bit flipped in a disk's stamp. That broker was refused eleven times, and `run` ended every rank.

**Cause.** The supervisor gave up the run with the broker, whether or not the run needed it.

**Fix.** On one machine it goes on without that broker, while two others and a seed are left. A damaged stamp stays a
refusal, since it may be another run's disk, so the next `up` names it.

**Cost.** None.

**Test.** `test_the_run_goes_on_without_a_broker_that_cannot_start` in `tests/launch/test_run_needs_evidence.py`.

**Elsewhere.** Under Slurm and `--share`, such a broker's machine counts as lost. Under Slurm, the first node's broker is the job's only seed.
If it cannot start, a broker of a new name takes over as the seed, and the damaged disk stays as it is. The test is in `tests/launch/test_slurm_losses.py`.
