# Each early close under a launcher stalled the producer

`jobs21/06`

**Found by** an independent tester (a model) of supervised jobs and Slurm. It came from the fix of `jobs/13`.

**How it showed.** With `detach_on_close` under `mpirun`, three ranks that closed at different steps held their producer
for half of `lost` each. Nothing was lost.

**Cause.** A supervisor knew only the whole task's status, so each close waited for the clock.

**Fix.** A rank [records its own status](../running-finished-or-missing.md#a-ranks-own-status). The supervisor passes on
an exit with 0 unless a sibling is failing, and the close then counts after 2 s. That leaves the rank's broker time to say that
its machine is going down. A shorter wait for every close would again drop the steps of a rank that closes and then fails.

**Cost.** A file for each rank with `detach_on_close`, which the supervisor reads once a second. A rank that lives on
after its close, as in `MPI_Finalize`, has not shown that it meant it, and still takes half of `lost`.

**Why that is left.** Until such a rank exits, its history is also that of one that is about to fail, whose next life needs the steps. Once the room that a close
gives is used up, a producer can only wait, drop those steps, or keep them without a bound. The last two break the brief, so only the wait is left.
`link.detach()` says what a close cannot. `tests/known_issues/test_early_closes.py` shows the wait.

**Test.** `test_a_rank_that_has_exited_with_0_under_a_launcher_holds_no_producer`, in `tests/launch/test_hidden_exits.py`.
