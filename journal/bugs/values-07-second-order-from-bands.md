# Second order did not conserve from zonal bands

`values/07`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** 1% of a flux was lost, and rows varied with longitude.

**Cause.** A cell of 180° or more has no hull, but its offsets were clipped to one.

**Fix.** Such a cell gets no slope.

**Cost.** Bands are of first order.

**Test.** `tests/plan/test_poles_bands_and_seams.py`.
