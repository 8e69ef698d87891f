# Under Slurm, only ranks with cells had seats

`clients20/04`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** A model of six ranks that couples through its root got one slot.

**Cause.** The layout went by the ranks that join the run.

**Fix.** It goes by the model's own count.

**Cost.** None.

**Test.** `test_a_model_that_couples_through_its_root_has_seats_for_all`, in `tests/oasis/test_under_slurm.py`.
