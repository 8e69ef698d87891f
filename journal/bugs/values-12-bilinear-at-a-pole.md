# Bilinear gave the pole's value up to the next row

`values/12`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** From polygons whose last row is centred on the pole, all targets beyond the row before it got the
pole's value.

**Cause.** Two centres of each ring coincide. The edge between them had no length, so every point seemed to lie on it.

**Fix.** Wachspress coordinates depend only on an edge's direction, so such an edge takes that of the sum of its
neighbours. The two centres go in the order of their cells' centroids. A target on such a centre takes the nearest
source. This holds on a fold too.

**Cost.** One search for shared centres.

**Test.** `tests/plan/test_poles_bands_and_seams.py`.
