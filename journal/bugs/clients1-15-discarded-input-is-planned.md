# A stand-in fails on an input that it throws away (open)

`clients1/15`

**Found by** an independent tester (a model) of the clients.

**How it showed.** In place of a model with `model_area` and an input with `areas = "model"`, the stand-in failed with
"neither grid has areas of its own". Nothing is lost or wrong.

**Cause.** Its gets are planned in full, on a grid that has no areas.

**Fix.** None yet. Giving its grid the geometric areas was considered, and not tried: that grid is often its outputs' too,
so it would hide the same refusal from their readers, and change the grid of stored runs. The planner would have to know
that an input is thrown away.

**Test.** tests/bindings/test_stand_in_inputs.py, which is expected to fail.
