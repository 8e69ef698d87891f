# A broker that could not start ended a supervised run

`storage/10`

**Found by** an independent tester (a model) of storage.

**How it showed.** One bit flipped in a disk's stamp. That broker was refused eleven times, and `run` ended every rank.

**Cause.** The supervisor gave up the run with the broker, whether or not the run needed it.

**Fix.** On one machine it goes on without that broker, while two others and a seed are left. A damaged stamp stays a
refusal, since it may be another run's disk, so the next `up` names it.

**Cost.** None.

**Test.** `test_the_run_goes_on_without_a_broker_that_cannot_start` in `tests/launch/test_run_needs_evidence.py`.

**Elsewhere.** Under Slurm and `--share`, such a broker's machine counts as lost. Under Slurm, the first node's ends the job.
That was read again, and kept. The first node's broker is the job's only seed, so no checkpoint or failover is possible without
it. Any other's machine goes to a spare, or the job stops for the next. Each ends loudly, and loses nothing.
`tests/known_issues/test_slurm.py` shows the first node's case. A fix needs a second seed, or a seed that can run without a disk.
