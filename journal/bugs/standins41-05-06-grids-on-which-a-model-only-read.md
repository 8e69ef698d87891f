# A stand-in lacked the grids on which its model only read

`standins41/05`, `standins41/06`

**Found by** an independent tester (a model) of stand-ins, in part from a developer's lead.

**How it showed.** A model read on a second grid, made in its code. In a run that had begun, its stand-in was told that "another grid
needs a new run". If the input had `weights`, it failed in a new run too, since the map did not fit.

**Cause.** For such an input the stand-in joined with any grid that it had. An earlier test missed this, since its two grids were equal.

**Fix.** `forcing/input_grids.py` makes that grid from the run's stored cells, or in a new run from the map's target. Ignoring the map
in the planner was rejected: a model that inherited the plan would have had other weights, unawares.

**Cost.** The map's cells are read once more at the start. A map that does not describe its cells still needs the grid named in the
run file, and so does a run in which the model is to take over from the stand-in.

**Test.** The last two in tests/bindings/test_stand_in_inputs.py. Each was seen to fail without the fix.
