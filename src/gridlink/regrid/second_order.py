"""Second-order conservative weights: each source cell holds a limited linear function.

The function is linear in the position vector, and zero at the cell's centroid. Moments of overlaps
add up to the cell's, so whatever the slope, it moves nothing in or out of the cell.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.grids import polygons
from gridlink.grids.arrays import Floats, Ints, dot, starts_of, sums, unit
from gridlink.grids.batches import in_batches
from gridlink.grids.cells import Cells
from gridlink.regrid.adjacency import Vertices
from gridlink.regrid.rows import Rows, Slopes

_FLAT = 0.1
"""A cell gets no slope if a corner's angle from the centroid has a smaller cosine than this."""

_WIDE = 180 - 1e-3
"""Nor does one that spans this many degrees of longitude, as a band does: it has no hull."""

_WHOLE = 1e-13
"""An overlap that is its source cell, to within this, has that cell's own value."""

_COLLINEAR = 1e-3
"""Neighbours this nearly in a line, as along a strait, give a slope along that line only."""


def with_slopes(rows: Rows, source: Cells, target: Cells) -> Rows:
    """From rows whose `offsets` are the overlaps' moments over their targets' areas."""
    assert rows.offsets is not None
    used, entry = np.unique(np.searchsorted(source.index, rows.sources), return_inverse=True)
    area = source.source_area()
    centroids = unit(np.where(area[:, None] > 0, source.moments(as_source=True), source.moments()))
    is_narrow = np.ptp(source.boxes()[:, :2], axis=1) < _WIDE if source.boxed else source.mask
    axes = np.stack(polygons.tangents(*polygons.degrees(centroids[used])), axis=1)

    vertices = Vertices(source)

    def fit(batch: slice) -> tuple[NDArray[Any], ...]:
        own, plane = used[batch], axes[batch]
        hull = source.take(own).hull()
        height = dot(hull, centroids[own, None])
        corners = dot(hull[:, :, None], plane[:, None]) / np.maximum(height, _FLAT)[..., None]
        cell, other = vertices.neighbours(own)
        flat_enough = ((height.min(axis=1) > _FLAT) & is_narrow[own])[cell]
        cell, other = cell[flat_enough], other[flat_enough]
        gradient = _least_squares(cell, dot(centroids[other, None], plane[cell]), len(own))
        return np.bincount(cell, minlength=len(own)), source.index[other], gradient, corners

    fits = zip(*in_batches(fit, len(used)), strict=True)
    counts, neighbours, gradient, corners = map(np.concatenate, fits)
    slopes = Slopes(source.index[used], starts_of(counts), neighbours, gradient, corners)
    offsets = dot(rows.offsets[:, None], axes[entry]) / rows.weights[:, None]
    # A sliver's centroid is a quotient of two roundings, and could fall outside its cell.
    offsets = np.clip(offsets, corners.min(axis=1)[entry], corners.max(axis=1)[entry])
    overlap = rows.weights * target.area()[rows.targets()]
    offsets[np.abs(overlap / area[used][entry] - 1) < _WHOLE] = 0
    return Rows(rows.starts, rows.sources, rows.weights, offsets, slopes)


def _least_squares(cell: Ints, places: Floats, count: int) -> Floats:
    """Each neighbour's share in its cell's slope, for a fit weighted by inverse square distance."""
    x, y = places.T
    nearness = 1 / np.maximum(x * x + y * y, 1e-30)
    xx, xy, yy = (sums(cell, nearness * term, count) for term in (x * x, x * y, y * y))
    determinant, size = xx * yy - xy * xy, np.maximum(xx + yy, 1e-30) ** 2
    spans = determinant > _COLLINEAR * size
    inverse = np.where(spans, [yy, -xy, xx], [xx, xy, yy]) / np.where(spans, determinant, size)
    a, b, c = inverse[:, cell] * nearness
    return np.stack([a * x + b * y, b * x + c * y], axis=1)
