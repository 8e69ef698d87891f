# Under Slurm, a crash passed for SIGTERM

`jobs/25`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** A SIGSEGV that always recurred got six lives, and the error named SIGTERM.

**Cause.** `srun` gives its tasks' highest status, which was that of the siblings that it had ended.

**Fix.** The status is the first in `srun`'s words that is not SIGTERM's. Slurm's own lines are no part of a crash's
signature.

**Cost.** None.

**Test.** `test_a_crash_is_known_by_the_rank_that_failed_first`, in `tests/launch/test_slurm_signals.py`.
