"""Derived geometry that has the same bits on every processor, as a grid's digest must.

numpy and the C library round arctangents differently from one processor to the next. So these
functions use only arithmetic and square roots, whose results IEEE 754 fixes. Angles are in degrees.
"""

import numpy as np

from gridlink.grids.arrays import Floats, dot, unit
from gridlink.grids.batches import in_batches
from gridlink.grids.cells import Cells
from gridlink.grids.polygons import tangents, vectors
from gridlink.grids.readings import replaceable

_OF_QUARTERS = np.array([0.0, 14.036243467926479, 26.56505117707799, 36.86989764584402, 45.0])
"""The arctangents of 0, 1/4, 1/2, 3/4 and 1."""


def arctan2(y: Floats, x: Floats) -> Floats:
    rise, run = y.ravel(), x.ravel()
    parts = in_batches(lambda at: _arctan2(rise[at], run[at]), len(run))
    return np.concatenate(parts).reshape(x.shape)


@np.errstate(all="ignore")
def _arctan2(y: Floats, x: Floats) -> Floats:
    """Within 45 degrees, from the nearest quarter. Taylor's series gives the rest."""
    low, high = np.minimum(abs(x), abs(y)), np.maximum(abs(x), abs(y))
    slope = np.where(high == 0, 0, low / high)
    quarters = np.rint(4 * np.nan_to_num(slope))
    rest = (slope - quarters / 4) / (1 + slope * quarters / 4)
    square, series = rest * rest, np.zeros_like(rest)
    for odd in range(19, 1, -2):
        series = (1 / odd - series) * square
    angle = _OF_QUARTERS[quarters.astype(int)] + np.degrees(rest - rest * series)
    angle = np.where(abs(y) > abs(x), 90 - angle, angle)
    return np.asarray(np.copysign(np.where(np.signbit(x), 180 - angle, angle), y))


@replaceable
def degrees(directions: Floats) -> tuple[Floats, Floats]:
    """The longitudes and latitudes that (n, 3) vectors point to."""
    x, y, z = directions.T
    return arctan2(y, x), arctan2(z, np.sqrt(x * x + y * y))


@replaceable
def from_east(ways: Floats, lon: Floats, lat: Floats) -> Floats:
    """The angle of each vector at its place, anticlockwise."""
    east, north = tangents(lon, lat)
    return arctan2(dot(ways, north), dot(ways, east))


@replaceable
def amid_angles(angles: Floats) -> Floats:
    """The mean direction of each four neighbours in a table."""
    turns = vectors(angles, np.zeros_like(angles))
    mean = turns[1:, 1:] + turns[1:, :-1] + turns[:-1, 1:] + turns[:-1, :-1]
    return arctan2(mean[..., 1], mean[..., 0])


@replaceable
def moments(cells: Cells) -> Floats:
    """Vectors towards the centroids of polygons: the sums of their edges' normals, by length."""
    corners = cells.corners()
    following = np.roll(corners, -1, axis=1)
    normals = np.cross(corners, following - corners)
    lengths = arctan2(np.sqrt(dot(normals, normals)), dot(corners, following))
    total = (unit(normals) * lengths[..., None]).sum(axis=1)
    return np.asarray(total * np.sign(dot(total, corners.sum(axis=1)))[:, None])
