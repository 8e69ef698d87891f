"""Overlaps of cells whose edges are straight in longitude and latitude, as SCRIP draws them.

A cell is all that lies north of its eastward edges, less all that lies north of its westward ones.
So two cells' overlap is a signed sum, over pairs of their edges, of what lies north of both.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridlink.grids import boxes, edges
from gridlink.grids.arrays import Floats, Ints, distinct, dot, spread, starts_of, sums
from gridlink.grids.batches import in_batches
from gridlink.grids.cells import Cells
from gridlink.regrid.rows import Rows, collect, combine

_NOISE = 1e-10
"""A smaller share of the smaller cell is round-off."""
_NODES, _SHARES = np.polynomial.legendre.leggauss(12)


class _Lines(NamedTuple):
    """Each runs from west to east, in degrees."""

    west: Floats
    east: Floats
    first: Floats
    """The latitude in the west."""
    last: Floats

    def take(self, at: Ints) -> "_Lines":
        return _Lines(*(values[at] for values in self))

    def between(self, west: Floats, east: Floats) -> "_Lines":
        slope = (self.last - self.first) / (self.east - self.west)
        return _Lines(west, east, *(self.first + slope * (x - self.west) for x in (west, east)))

    def integrals(self, base: Floats, moments: bool) -> Floats:
        """From each line north to the latitude `base`: the area, and then its three moments."""
        width, base = np.radians(self.east - self.west), np.radians(base)
        middle, half = np.radians([self.first + self.last, self.last - self.first]) / 2
        area = width * (np.sin(base) - np.sin(middle) * np.sinc(half / np.pi))
        if not moments:
            return np.asarray(area[:, None])
        x = np.radians(self.west)[:, None] + width[:, None] * (_NODES + 1) / 2
        y, base = middle[:, None] + half[:, None] * _NODES, base[:, None]
        outward = (base - y + np.cos(base + y) * np.sin(base - y)) / 2
        parts = outward * np.cos(x), outward * np.sin(x), np.sin(base + y) * np.sin(base - y) / 2
        return np.stack([area, *(width * (part * _SHARES).sum(axis=1) / 2 for part in parts)], 1)


class Outlines:
    """The cells' edges, but for meridians. An edge to a pole, or across one, follows meridians."""

    def __init__(self, cells: Cells, as_source: bool) -> None:
        self.index, self.boxes = cells.index, cells.boxes()
        lon, lat = _of_boxes(cells, as_source) if cells.boxed else _of_polygons(cells)
        next_lat, step = np.roll(lat, -1, axis=1), np.roll(lon, -1, axis=1) - lon
        if not cells.boxed:
            step -= 360 * np.rint(step / 360)
            is_polar = (abs(lat) == 90) | (abs(next_lat) == 90)
            step[is_polar | (abs(step) > 180 - edges.ROUND_OFF)] = 0
        cell: Ints = np.arange(len(cells)).repeat(lon.shape[1]).reshape(lon.shape)
        # An outline that does not close goes back along the pole.
        is_open = abs(step.sum(axis=1)) > edges.ROUND_OFF
        pole = np.copysign(90, lat.sum(axis=1, keepdims=True)) + np.zeros_like(lat)
        back = (each[is_open] for each in (cell, lon + step, -step, pole, pole))
        joined: list[NDArray[Any]] = [*map(np.append, (cell, lon, step, lat, next_lat), back)]
        kept = np.flatnonzero(joined[2])
        kept = kept[np.argsort(joined[0][kept], kind="stable")]
        cell, lon, step, lat, next_lat = (each[kept] for each in joined)
        ends = np.where(step > 0, [lat, next_lat], [next_lat, lat])
        self.lines = _Lines(lon + np.minimum(step, 0), lon + np.maximum(step, 0), *ends)
        self.starts = starts_of(np.bincount(cell, minlength=len(cells)))
        self._cell, self.signs = cell, np.sign(step) * _senses(cells)[cell]
        self.area = self.integrals(False)[:, 0]

    def integrals(self, moments: bool) -> Floats:
        found = self.lines.integrals(self.boxes[self._cell, 2], moments)
        return _summed(self._cell, self.signs[:, None] * found, len(self.index))


def _senses(cells: Cells) -> Floats:
    """For each cell, 1 if its corners go anticlockwise, or else -1."""
    if cells.boxed:
        return np.ones(len(cells))
    corners = cells.corners()
    spokes = corners - corners[:, :1]
    normals = np.cross(spokes[:, :-1], spokes[:, 1:]).sum(axis=1)
    return np.copysign(1, dot(normals, cells.moments()))


def _of_polygons(cells: Cells) -> tuple[Floats, Floats]:
    """Corners. One that round-off keeps from a pole is put on it, since its longitude is any."""
    is_polar = abs(cells.lat) > 90 - edges.SINGLE_PRECISION
    return cells.lon, np.where(is_polar, np.copysign(90, cells.lat), cells.lat)


def _of_boxes(cells: Cells, as_source: bool) -> tuple[Floats, Floats]:
    """Corners, with no more than half a turn between them."""
    west, east, south, north = cells.boxes().T
    if as_source and cells.rectilinear:
        west, east = np.array(edges.source_columns(cells.lon))[:, cells.rows_and_columns()[1]]
    lon = [west, (west + east) / 2, east] if (east - west > 180).any() else [west, east]
    return np.stack(lon + lon[::-1], 1), np.stack([south] * len(lon) + [north] * len(lon), 1)


def conservative(source: Outlines, target: Outlines, moments: bool) -> Rows | None:
    """As `clipping.conservative` gives them, or None if straight edges turn a cell inside out."""
    if (source.area <= 0).any() or (target.area <= 0).any():
        return None
    index, count = boxes.Index(source.boxes), max(len(source.index), 1)

    def weigh(batch: slice) -> tuple[Ints, Rows]:
        asked, met, *_ = index.meeting(target.boxes[batch])
        here, there = np.divmod(distinct((asked + batch.start) * count + met), count)
        found = np.concatenate(
            in_batches(
                lambda at: _overlaps(source, there[at], target, here[at], moments), len(here)
            )
        )
        real = abs(found[:, 0]) > _NOISE * np.minimum(source.area[there], target.area[here])
        here, there = here[real], there[real]
        found, targets = found[real] / target.area[here, None], distinct(here)
        row, offsets = np.searchsorted(targets, here), found[:, 1:] if moments else None
        return targets, collect(len(targets), row, source.index[there], found[:, 0], offsets)

    rows = combine(len(target.index), in_batches(weigh, len(target.index)))
    return None if (rows.weights < 0).any() else rows


def _overlaps(source: Outlines, there: Ints, target: Outlines, here: Ints, moments: bool) -> Floats:
    """For each pair of cells at these places."""
    many, few = np.diff(source.starts)[there], np.diff(target.starts)[here]
    pair, nth = spread(many * few)
    theirs, ours = np.divmod(nth, few[pair])
    theirs, ours = theirs + source.starts[there[pair]], ours + target.starts[here[pair]]
    a, b = source.lines.take(theirs), target.lines.take(ours)
    turns = 360 * np.rint((a.west + a.east - b.west - b.east) / 720)
    a = a._replace(west=a.west - turns, east=a.east - turns)
    west, east = np.maximum(a.west, b.west), np.minimum(a.east, b.east)
    met = np.flatnonzero(east > west)
    a, b = (lines.take(met).between(west[met], east[met]) for lines in (a, b))
    # The northern of the two lines bends where they cross.
    before, after = a.first - b.first, a.last - b.last
    share = np.divide(before, before - after, out=np.ones(len(met)), where=before * after < 0)
    lon = a.west + share * (a.east - a.west)
    lat = np.maximum(*(lines.first + share * (lines.last - lines.first) for lines in (a, b)))
    base = target.boxes[here[pair[met]], 2]
    found = _Lines(a.west, lon, np.maximum(a.first, b.first), lat).integrals(base, moments)
    found += _Lines(lon, a.east, lat, np.maximum(a.last, b.last)).integrals(base, moments)
    signs = source.signs[theirs[met]] * target.signs[ours[met]]
    return _summed(pair[met], signs[:, None] * found, len(here))


def _summed(places: Ints, columns: Floats, count: int) -> Floats:
    return np.stack([sums(places, column, count) for column in columns.T], axis=1)
