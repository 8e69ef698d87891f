# The rehearsal ignored Slurm's layout

`clients20/05`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** Jobs with `het_group`, `srun` or an `mpirun` with no count could not start.

**Cause.** The rehearsal started each command as on one machine.

**Fix.** It takes its steps from `ComponentSteps`, as the run does.

**Cost.** `ranks` must be the model's true count.

**Test.** `test_a_model_that_couples_through_its_root_has_seats_for_all`, in `tests/oasis/test_under_slurm.py`.
