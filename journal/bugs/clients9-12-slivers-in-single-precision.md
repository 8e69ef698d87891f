# A grid in single precision did not copy onto itself

`clients9/12`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Both sides had 32-bit edges from −0.4 to 359.6. An invalid cell of the last column was read as valid, with the first column's value and a fraction of 8e-6.

**Cause.** Those edges span 360.000006°, so the two columns overlap. Only grids from files have their rings closed.

**Fix.** Between equal grids, a target that is itself a source takes that alone, if the others have under a thousandth of it. This serves polygons and halo columns too.
Closing the ring in `Grid.rectilinear` would have changed the digests of stored runs.

**Cost.** One more pass over the weights of grids with one shape. None of twenty real grid files has such a row.

**Test.** `tests/runs/test_single_precision_seam.py`.

**What is left.** Grids that differ by such rounding, as a 32-bit and a 64-bit copy do, are taken as they are given, and have slivers at every edge. So has a seam's polygon that only the producer masks. See also `values10/02` and `values10/03`.
A total still counts the seam's overlap twice. A tolerance of 32 bits for all edges would move those of fine grids by several per cent of a cell. An expected failure in tests/known_issues/test_masks.py shows the first.
