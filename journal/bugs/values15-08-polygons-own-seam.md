# Polygons' own rounded seam, and slivers along a coarser polygon's edge

`values15/08`, open.

**Found by** the author of ../single-precision-edges.md, and measured by an independent tester (both models).

**How it shows.** A consumer gives a ring as polygons, with 32-bit corners from -0.4° to 359.6°. Its last cell overlaps its first by 6e-6°, and a total across that seam
arrives as 1000.0024 of 1000 from a 1° source. Between polygons of two sizes, one grid in 32 bits, a cell over invalid sources may take a neighbour's value, with a fraction near 1e-6.

**Tried.** Moving a polygon's edge onto a box's line closes the seam only where the source has a line there. The same rule between polygons was not built: its wide form
cost NEMO its exact fractions, and the narrow form needs the degrees, which the clipping of polygons does not have.

**Why it stays.** A cell's weights must not depend on which other cells its shard has, and the two sides of a seam are in different shards. Rounding every longitude as if
it lay beyond 256° would join them, but would make every fraction inexact to mend one column.

**Test.** Expected failures in tests/known_issues/test_masks.py.
