# One rank's crash detached its siblings for good

`jobs/13`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** `srun` sent the siblings SIGTERM, and they closed. With `detach_on_close` their steps were dropped,
and every restart got `StepReleased`.

**Cause.** The coordinator spared only lives that the supervisor had announced, and `srun` acts first.

**Fix.** Under a supervisor, a detach by close waits in `Ranks.leaving` until the close has proved to be meant, by [the
rule for launched ranks](../running-finished-or-missing.md).

**Cost.** A reader that closes and lives on may hold its producers for half of `lost`. Under a launcher, so may
[each rank that closes early](jobs21-06-early-closes-stall.md).

**Test.** `test_a_siblings_crash_detaches_no_rank`, in `tests/launch/test_slurm_signals.py`.
