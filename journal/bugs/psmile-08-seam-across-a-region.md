# `BILINEAR` blended a region's east and west edges

`psmile/08`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** Targets just outside an arched first row got 10 for 20.

**Cause.** `on_lattice` joined the last column to the first on every grid.

**Fix.** A seam must lead on from its row and be at most ten steps wide, or else be about one step wide.

**Cost.** None.

**Test.** `test_a_region_has_no_seam`, in `tests/oasis/test_weights_of_odd_grids.py`.
