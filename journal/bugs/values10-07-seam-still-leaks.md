# A rounded seam still leaks for totals, model areas and masked polygons

`values10/07`

**Found by** an independent tester (a model) of the fixes to values.

**How it shows.** Between equal 0.1° grids in single precision, an extensive 1000 in the first column arrives as 1000.122, as in 0.4.0. With `areas = "model"`, an invalid last column has the first one's value.

**Cause.** The last column overlaps the first, and both get their share of the first one's total.

**Tried.** Copying each cell, as for other fields. That moved the error to the last column: see `values10/02`.

**Fix.** The target's edge is moved onto the source's: see ../single-precision-edges.md.

**Test.** `tests/plan/test_single_precision.py`.
