# Bilinear, nearest and second order on any grid

## The problem

A planner sees only an excerpt of the source grid, yet a target cell's weights must have the same
bits whichever excerpt that is. So every method has to be local, with a stated reach, and cannot
lean on a grid's row and column structure, which an excerpt of a folded or unstructured grid lacks.

## Neighbours from corners

Cells are neighbours if a corner of each coincides. That one rule covers the periodic seam, the
tripolar fold, cube edges and meshes. Describing each topology was the alternative; CF cell lists
and SCRIP files carry none, so the corner rule was needed anyway. The price is speed on plain
rectilinear sources: second-order weights from 1440×720 take about 8 s on one core, against 0.03 s
for first order. The work is shared among the planners, and it has not been given a separable path.

## Bilinear

SCRIP's bilinear method needs a logically rectangular grid. Here the centres of the cells round each
vertex make a ring, and a target inside a ring gets Wachspress coordinates. They are barycentric for
hexagon meshes, bilinear for parallelograms and still exact for linear fields in the hexagons round
a triangle mesh's vertices, so there is one formula and no Newton iteration. On nine real grids no
target more than a cell from land fell outside every ring. Rectilinear sources keep the usual formula in
longitude and latitude, because that is what users check against.

## Nearest

An unbounded search has no reach, and would quietly fill the Sahara with sea temperatures. So every
method leaves the same cells missing as first order does, and `fill = "nearest"` is the explicit way
to go further. Ties are common between aligned grids, and a k-d tree breaks them by its own layout,
which depends on the excerpt. They are widened until complete and go to the lowest index.

## Second order

SCRIP expands the field in latitude and longitude about each source cell's centroid, and conserves
only if the overlaps' offsets average to zero. We expand in the position vector instead. Its integral
over a region is a sum over the edges, exact for great circles and circles of latitude alike, so
overlaps add up to their cell with no correction that would need all of a source's overlaps at once.
There is no pole to treat.

The limiter (Barth and Jespersen's) is tested at the source cell's corners. Testing at the overlaps'
centroids would clip less, but would make a source's slope depend on targets in other shards.
The cost shows on very irregular meshes, where corners lie outside the hull of the neighbours'
centroids, and smooth slopes are clipped too. On random Voronoi meshes the order is 1.6 with the limiter
and 2.0 without it. On regular and cubed-sphere grids it is 2.0 with it. We kept the bound.
