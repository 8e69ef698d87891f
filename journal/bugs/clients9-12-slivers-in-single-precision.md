# A grid in single precision did not copy onto itself

`clients9/12`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Both sides had 32-bit edges from −0.4 to 359.6. An invalid cell of the last column was read as valid, with the first column's value and a fraction of 8e-6.

**Cause.** Those edges span 360.000006°, so the two columns overlap. Only grids from files have their rings closed.

**Fix.** Between equal grids, a target that is itself a source takes that alone, if the others have under a thousandth of it. This serves polygons and halo columns too.
Closing the ring in `Grid.rectilinear` would have changed the digests of stored runs.

**Cost.** One more pass over the weights of grids with one shape. None of twenty real grid files has such a row.

**Test.** `tests/runs/test_single_precision_seam.py`.

**Later.** That left slivers at every edge between a 32-bit and a 64-bit copy. ../single-precision-edges.md removes them.
