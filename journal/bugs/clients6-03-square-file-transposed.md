# A forcing or initial file on a square grid was transposed

`clients6/03`

**Found by** an independent tester (a model) of the clients.

**How it showed.** With no coordinates and the dimensions `(nlon, nlat)`, the field was mirrored in its diagonal.

**Cause.** Files were judged by a shorter list of names than xarray puts.

**Fix.** Both use `role_of`. Where only the names would transpose a file, and they may mislead, it is refused: `i` and `j`, and
curvilinear grids, whose rows are just the first dimension of their corners.

**Cost.** Such a file on a square curvilinear grid needs coordinates, or its rows first.

**Test.** `tests/bindings/test_initial.py`.
