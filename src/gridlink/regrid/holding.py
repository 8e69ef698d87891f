"""The source cell that holds each point. On an edge, that is the one with the lowest index."""

from functools import partial

import numpy as np

from gridlink.grids import edges
from gridlink.grids.arrays import Bools, Floats, Ints, dot, locate, spread, starts_of
from gridlink.grids.batches import in_batches
from gridlink.grids.cells import Cells
from gridlink.grids.search import BoxTree, enclose
from gridlink.regrid.rows import Rows

_DEGREES = edges.ROUND_OFF
_RADIANS = np.radians(_DEGREES)
"""A point that is so near to an edge is on it."""
_NONE = np.iinfo(np.int64).max


def holding(source: Cells, points: Cells) -> Rows:
    """A weight of 1 for each point that any source holds."""
    found = np.full(len(points), _NONE)
    if len(source) and len(points):
        if source.rectilinear:
            search = partial(_on_lattice, source)
        else:
            extents = enclose(source.hull()) + np.array([[-_RADIANS], [_RADIANS]])
            search = partial(_among_polygons, source, BoxTree(extents))
        lon, lat = points.centres()
        order = np.argsort(360 * np.floor(lat) + lon % 360)  # Neighbours take the same branches.
        batches = in_batches(lambda at: search(points.take(order[at])), len(points))
        found[order] = np.concatenate(batches)
    held = found != _NONE
    return Rows(starts_of(held.astype(np.int64)), found[held], np.ones(held.sum()))


def _lowest(count: int, point: Ints, index: Ints) -> Ints:
    found = np.full(count, _NONE)
    np.minimum.at(found, point, index)
    return found


def _on_lattice(source: Cells, points: Cells) -> Ints:
    """A point is tried at each turn that the edges reach. A pole lies in every column."""
    lon, lat = points.centres()
    meridians = edges.closed(source.lon, edges.LAST_BIT)
    west, east = meridians.min() - _DEGREES, meridians.max() + _DEGREES
    lon = lon - 360 * np.floor((lon - west) / 360)
    turns = np.floor((east - lon) / 360).astype(np.int64) + 1
    point, turn = spread(np.where(np.abs(lat) == 90, 1, turns))
    lon, lat = lon[point] + 360 * turn, lat[point]
    row, rows = _between(source.lat, lat, _DEGREES)
    column, columns = _between(meridians, lon, np.where(np.abs(lat) == 90, np.inf, _DEGREES))
    tried, step = spread(rows * columns)
    down, across = np.divmod(step, columns[tried])
    index = (row[tried] + down) * source.shape[1] + column[tried] + across
    exists = slice(None) if source.is_whole else locate(source.index, index)[1]
    return _lowest(len(points), point[tried][exists], index[exists])


def _between(lines: Floats, values: Floats, slack: Floats | float) -> tuple[Ints, Ints]:
    """For each value, the first of the intervals that hold it, and how many do."""
    if lines[0] > lines[-1]:
        lines, values = -lines, -values
    first = np.searchsorted(lines[1:], values - slack)
    return first, np.searchsorted(lines[:-1], values + slack, "right") - first


def _among_polygons(source: Cells, tree: BoxTree, points: Cells) -> Ints:
    point, place = tree.meeting(enclose(points.points()[:, None]))
    holds = (_in_boxes if source.parallels else _in_polygons)(
        source.take(place), points.take(point)
    )
    return _lowest(len(points), point[holds], source.index[place[holds]])


def _in_boxes(cells: Cells, points: Cells) -> Bools:
    """For each pair of a cell and a point."""
    (lon, lat), (west, east, south, north) = points.centres(), cells.boxes().T
    is_between = ((lon - west + _DEGREES) % 360 <= east - west + 2 * _DEGREES) | (np.abs(lat) == 90)
    return np.asarray(is_between & (south - _DEGREES <= lat) & (lat <= north + _DEGREES))


def _in_polygons(cells: Cells, points: Cells) -> Bools:
    """Seen from a point inside, the corners go once round, in the cell's own sense.

    Seen from the opposite point of the sphere, they go round the other way.
    """
    at, corners = points.points()[:, None], cells.corners()
    ones = corners - at
    others = np.roll(ones, -1, axis=1)
    sines = dot(np.cross(ones, others), at)
    cosines = dot(ones, others) - dot(ones, at) * dot(others, at)
    lengths = np.sqrt(dot(others - ones, others - ones))
    is_facing = dot(ones + others, at) > -2
    on_edge = is_facing & (np.abs(sines) <= _RADIANS * lengths) & (cosines < 0) & (lengths > 0)
    on_corner = dot(ones, ones) <= _RADIANS**2
    spokes = corners - corners[:, :1]
    sense = np.sign(dot(np.cross(spokes[:, :-1], spokes[:, 1:]).sum(axis=1), cells.moments()))
    is_inside = np.arctan2(sines, cosines).sum(axis=1) * sense > np.pi
    return np.asarray(is_inside | (on_edge | on_corner).any(axis=1))
