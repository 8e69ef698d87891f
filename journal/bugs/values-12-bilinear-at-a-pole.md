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

The published grids, all but MOM6's, were regridded to 3° by all four methods, with 0.4.0 and with these fixes. Only `bilinear`
from LMDZ differs by more than 1e-12: in 120 polar cells, where the error falls from 1.1e-2 to 3.7e-4.
