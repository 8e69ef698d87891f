# A stand-in fails on an input that it throws away

`clients1/15`

**Found by** an independent tester (a model) of the clients.

**How it showed.** In place of a model with `model_area` and an input with `areas = "model"`, the stand-in failed with
"neither grid has areas of its own". Nothing is lost or wrong.

**Cause.** Its gets are planned in full, on a grid that has no areas.

**Fix.** A stand-in's registration says that it throws its reads away. Where neither grid then has areas, the planner uses
their geometry. It still uses any areas that there are, since a model with the same cells may inherit the plan. The flag is left out when cells are
compared, so stored runs rejoin.

Giving its grid the geometric areas was rejected: that grid is often its outputs' too, so it would hide the same refusal from their
readers, and change the grid of stored runs.

**Cost.** One optional field in a registration. A model without areas that takes over such a plan, with no edit, is not told that it has none.

**Test.** tests/bindings/test_stand_in_inputs.py, for a new run and one that has begun. The first was an expected failure until this fix.
