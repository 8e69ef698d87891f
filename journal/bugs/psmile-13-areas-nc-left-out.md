# `areas = "model"` left out `areas.nc`

`psmile/13`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** An ocean got 2.5% too much heat from a native atmosphere.

**Cause.** `Domain.grid` gave no areas.

**Fix.** Beside native components a grid has those of `areas.nc`. If they fit its cells in no unit, such an input is
refused. Angles stay unused, as OASIS turns no vectors.

**Cost.** Each such grid is read once more before the run.

**Test.** `test_a_native_flux_is_conserved_by_the_areas_of_areas_nc`, in `tests/oasis/test_ends_of_jobs.py`.
