# Each early close under a launcher stalls the producer

`jobs21/06`

**Found by** an independent tester (a model) of supervised jobs and Slurm. It came from the fix of `jobs/13`, and is
**open**.

**How it shows.** With `detach_on_close` under `mpirun`, three ranks that close at different steps hold their producer
for half of `lost` each. Nothing is lost.

**Cause.** A supervisor knows only the whole task's status, so each close waits for the clock.

**No fix was built.** A shorter wait would again drop the steps of a rank that closes and then fails, which is worse. A
sound fix lets producers run ahead of such a rank while its steps are kept. `link.detach()` has no wait.

**Test.** `test_a_rank_that_has_exited_with_0_under_a_launcher_holds_no_producer`, in
`tests/known_issues/test_hidden_statuses.py`.
