# Polygons' own rounded seam, and slivers along a coarser polygon's edge

`values15/08`. The seam is fixed, and the slivers are a stated limit: they are exact for the corners as given.

**Found by** the author of ../single-precision-edges.md, and measured by an independent tester (both models).

**How it shows.** A consumer gave a ring as polygons, with 32-bit corners from -0.4° to 359.6°. Its last cell overlapped its first by 6e-6°, and a total across that seam
arrived 6e-6 too large for a 1° source. Between polygons of two sizes, one grid in 32 bits, a cell over invalid sources may take a neighbour's value, with a fraction near 1e-6.

**Fix of the seam.** Its two sides may be in different shards, so a shard asks those beside it for their cells, and closes the ring.

**Why the slivers stay.** Each of four rules that were built lost part of a total on some other pair of grids. The numbers are in ../single-precision-edges.md.

**The price where there are none.** A fine polygon on a coarse source's rounded edge bore that rounding alone, 0.1% at 1 km. Polygons now stay as given, unless they may be a copy of the source.

**Tests.** tests/runs/test_single_precision_seam.py, tests/plan/test_as_given_or_joined.py and tests/runs/test_invalid_and_unowned_cells.py.
What is left is an expected failure in tests/known_issues/test_values.py.
