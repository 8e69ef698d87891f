# A stand-in failed on a map to its model's U points

`clients50/02`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A model read through a map, on a grid as large as that of its outputs. In a new run its stand-in failed the job,
since "the map is for another grid".

**Cause.** [The stand-in makes such a grid from the map](standins41-05-06-grids-on-which-a-model-only-read.md), but kept its own if the sizes agreed.

**Fix.** It keeps its own only if that passes the check that the planner will make. Always taking the map's was rejected: where the
two are one grid, the model could then no longer take over from the stand-in.

**Cost.** Each rank makes that check once at its start.

**Test.** `test_it_reads_through_a_map_to_a_grid_that_only_the_model_had`, in tests/bindings/test_stand_in_inputs.py. Its shifted case
was seen to fail without the fix. A first form, shifted by half of a 90° cell, passed without it.
