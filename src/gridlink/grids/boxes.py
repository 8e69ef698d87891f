"""Polygons that stand for boxes: cells between two meridians and two circles of latitude.

Where rows have different columns, as in a reduced Gaussian grid, a cell's corner lies part way
along its neighbour's edge. Great circles would leave gaps and overlaps there; circles of latitude
fit. Boxes are (n, 4) of west, east, south and north, in degrees.
"""

from functools import reduce

import numpy as np

from gridlink.grids import cover, edges, polygons
from gridlink.grids.arrays import Bools, Floats, Ints
from gridlink.grids.readings import replaceable
from gridlink.grids.search import BoxTree

_SAMPLE = 256
"""Most grids show within this many cells that they are not made of boxes."""


def bounds(lon: Floats, lat: Floats) -> Floats:
    """The least box round each cell's corners. A corner on a pole has no longitude."""
    first = np.take_along_axis(lon, np.abs(lat).argmin(axis=1)[:, None], axis=1)
    lon = np.where(np.abs(lat) < 90, lon - 360 * np.round((lon - first) / 360), first)
    ends = [reduce(end, values.T) for values in (lon, lat) for end in (np.minimum, np.maximum)]
    return np.stack(ends, axis=1)


def are_boxes(lon: Floats, lat: Floats) -> Bools:
    """For each cell: do its corners lie on the sides of one box, and include the box's own?"""
    west, east, south, north = np.hsplit(bounds(lon, lat), 4)
    near = np.minimum(np.minimum(east - west, north - south) / 100, edges.SINGLE_PRECISION)
    on_pole = np.abs(lat) == 90
    sides = [on_pole | (np.abs((lon - x + 180) % 360 - 180) <= near) for x in (west, east)]
    ends = [np.abs(lat - y) <= near for y in (south, north)]
    found = [(side & end).any(axis=1) for side in sides for end in ends]
    on_rim = (sides[0] | sides[1] | ends[0] | ends[1]).all(axis=1)
    has_size = np.ravel((near > 0) & (east - west < 180))
    return np.asarray(np.all(found, axis=0) & on_rim & has_size)


def need_parallels(lon: Floats, lat: Floats, mask: Bools, listed: bool = True) -> bool:
    """Whether all the unmasked cells are boxes, and are part of a reduced grid.

    A curvilinear grid may have boxes in columns that do not line up too, but with land between
    them. So only among `listed` cells, with no rows and columns, do rows that lie apart count.
    """
    used = np.flatnonzero(mask)
    sample = used[:: len(used) // _SAMPLE + 1]
    if not len(used) or not are_boxes(lon[sample], lat[sample]).all():
        return False
    lon, lat = lon[used], lat[used]
    west, east, south, north = _from_greenwich(bounds(lon, lat)).T
    near = min(2 * edges.SINGLE_PRECISION, (east - west).min() / 50, (north - south).min() / 50)
    if not _are_staggered(west, east, np.zeros(len(west), np.int64), near):
        return False
    ends = np.concatenate([south, north])
    circles = np.unique(ends)
    circle = np.searchsorted(circles[np.diff(circles, prepend=-np.inf) > near], ends, "right")
    order = np.argsort(row := circle[: len(south)], kind="stable")
    is_even = np.abs(np.diff((east - west)[order]))[np.diff(row[order]) == 0] <= 2 * near
    is_line = np.abs(ends) < 90
    sides = np.tile(west, 2)[is_line], np.tile(east, 2)[is_line], circle[is_line]
    return is_reduced(listed and is_even.all(), sides, near) and bool(are_boxes(lon, lat).all())


@replaceable
def is_reduced(has_even_rows: bool, sides: tuple[Floats, Floats, Ints], near: float) -> bool:
    return bool(has_even_rows) or _are_staggered(*sides, near)


def _are_staggered(west: Floats, east: Floats, circle: Ints, near: float) -> bool:
    """Whether any of these edges ends part way along another on the circle of the same number."""
    apart = 1000.0 * circle
    ends = np.concatenate([apart + west % 360, apart + east % 360])
    ends = np.unique(np.concatenate([ends, ends + 360]))
    first, last = (np.searchsorted(ends, apart + x) for x in (west + near, east - near))
    return bool((last > first).any())


def area(boxes: Floats) -> Floats:
    return edges.band(boxes[:, 2], boxes[:, 3]) * np.radians(boxes[:, 1] - boxes[:, 0])


def moment(boxes: Floats) -> Floats:
    return edges.upward(boxes[:, 2], boxes[:, 3]) * edges.across(boxes[:, 0], boxes[:, 1])


def measure(lon: Floats, lat: Floats) -> polygons.Measures:
    is_place = (np.abs(lon) <= edges.MOST_DEGREES) & (np.abs(lat) <= 90)
    boxes = bounds(*(np.where(is_place, values, 0) for values in (lon, lat)))
    west, east, south, north = boxes.T
    width = (east - west) * np.cos(np.radians(np.clip(0, south, north)))
    diameter = np.hypot(width, north - south)
    return polygons.Measures(np.column_stack([area(boxes), moment(boxes), boxes, diameter]))


class Index:
    """Finds which of some boxes meet others."""

    def __init__(self, boxes: Floats) -> None:
        self._boxes = _from_greenwich(boxes)
        self._tree = BoxTree(_flat(self._boxes))

    def meeting(self, boxes: Floats) -> tuple[Ints, Ints, Floats, Floats]:
        """Places in these boxes and in the index, and those two boxes, at the turn where they meet.

        A pair comes twice if it meets at both ends, going round the sphere.
        """
        turns = np.array([[-360, -360, 0, 0], [0, 0, 0, 0], [360, 360, 0, 0]])
        turned = (_from_greenwich(boxes)[:, None] + turns).reshape(-1, 4)
        asked, met = self._tree.meeting(_flat(turned))
        return asked // len(turns), met, turned[asked], self._boxes[met]


def meet(ours: Floats, theirs: Floats) -> Bools:
    """For each pair of boxes, whether they are so near that any cover gives them a common bin."""
    apart = (ours[:, ::2] + ours[:, 1::2] - theirs[:, ::2] - theirs[:, 1::2]) / 2
    apart[:, 0] -= 360 * np.rint(apart[:, 0] / 360)
    reach = (ours[:, 1::2] - ours[:, ::2] + theirs[:, 1::2] - theirs[:, ::2]) / 2
    return np.asarray((reach - np.abs(apart) > -cover.SLACK).all(axis=1))


def _from_greenwich(boxes: Floats) -> Floats:
    return np.asarray(boxes - 360 * (boxes[:, :1] // 360) * [1, 1, 0, 0])


def _flat(boxes: Floats) -> Floats:
    """As the tree takes them: low and high ends in three dimensions."""
    ends = np.zeros((len(boxes), 2, 3))
    ends[:, 0, :2], ends[:, 1, :2] = boxes[:, ::2], boxes[:, 1::2]
    return ends
