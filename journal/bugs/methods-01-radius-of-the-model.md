# A total became a flux by the wrong radius

`methods/01`

**Found by** an independent tester (a model) of regridding and combining.

**How it showed.** On a mesh of radius 6,371,229 m, flux times `areaCell` was 7.2e-5 too much.

**Cause.** Square metres became steradians by the file's radius, and went back by Gridlink's.

**Fix.** A grid keeps its radius, outside its digest. A rank registers it for an input with `areas = "model"`, and the
weights use it.

**Cost.** Such fluxes change by that much, once the run's weights are made anew.

**Test.** tests/runs/test_values_of_methods.py, `test_a_total_is_divided_by_the_models_square_metres`.

**What is left.** A grid made in code states no radius; the manual says how to scale its areas. A flux between two
models is conserved in steradians.
