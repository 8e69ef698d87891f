# `conserve` refused a map to a much finer grid

`values21/06`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** With ESMF's map from a masked 3.75° grid to 0.25°, the first get failed.

**Cause.** It came from the fix of methods/08, which allowed 3% of a target cell for edges drawn otherwise. A coarse
coast, drawn as a great circle, bulges over more of a fine cell.

**Fix.** Each target is also allowed a strip as wide as the bulges of its own edges and of its sources'.

**Cost.** A map that moves no more than that is not refused either. See methods/08.

**Test.** tests/plan/test_conserve_after_routing.py, `test_a_coarse_coast_of_great_circles_may_bulge_over_fine_cells`.
