"""Conservative weights where either grid is made of polygons."""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridlink.grids import edges, polygons
from gridlink.grids.arrays import Floats, Ints, locate, spread
from gridlink.grids.batches import in_batches
from gridlink.grids.cells import Cells
from gridlink.grids.search import BoxTree, enclose
from gridlink.regrid import _clip
from gridlink.regrid.rows import Rows, collect

OVERLAP = [("first", "i8"), ("second", "i8"), ("area", "f8"), ("moment", "f8", 3)]


class _Overlaps(NamedTuple):
    source: Ints
    """Places in the subsets, not global indices."""
    target: Ints
    records: NDArray[Any]


def conservative(source: Cells, target: Cells, moments: bool) -> Rows:
    if source.rectilinear:
        count, work = len(target), _against_lattice(target, source, False, moments)
    elif target.rectilinear:
        count, work = len(source), _against_lattice(source, target, True, moments)
    else:
        count, work = len(target), _against_polygons(source, target, moments)
    area = target.area()

    def weigh(batch: slice) -> tuple[NDArray[Any], ...]:
        found = work(batch)
        whole = area[found.target]
        entries = found.target, source.index[found.source], found.records["area"] / whole
        return (*entries, found.records["moment"] / whole[:, None]) if moments else entries

    return collect(len(target), *map(np.concatenate, zip(*in_batches(weigh, count), strict=True)))


def _records(found: bytes, moments: bool) -> NDArray[Any]:
    return np.frombuffer(found, np.dtype(OVERLAP if moments else OVERLAP[:-1]))


def _corners(cells: Cells, batch: slice) -> Floats:
    return polygons.vectors(cells.lon[batch], cells.lat[batch])


def _against_polygons(source: Cells, target: Cells, moments: bool) -> Callable[[slice], _Overlaps]:
    subjects, boxes = np.empty((*source.lon.shape, 3)), np.empty((len(source), 2, 3))

    def prepare(batch: slice) -> None:
        subjects[batch] = _corners(source, batch)
        boxes[batch] = enclose(subjects[batch])

    in_batches(prepare, len(source))
    tree = BoxTree(boxes)

    def work(batch: slice) -> _Overlaps:
        windows = _corners(target, batch)
        window, subject = tree.meeting(enclose(windows))
        found = _clip.polygons(
            subjects, subjects.shape[1], windows, windows.shape[1], subject, window, moments
        )
        records = _records(found, moments)
        return _Overlaps(records["first"], records["second"] + batch.start, records)

    return work


def _against_lattice(
    cells: Cells, lattice: Cells, is_target: bool, moments: bool
) -> Callable[[slice], _Overlaps]:
    west, east = edges.intervals(lattice.lon) if is_target else edges.source_columns(lattice.lon)
    column_of, west, east = _narrow_columns(west, east)
    lat = np.sort(lattice.lat)
    row_of = np.argsort(lattice.lat[1:])
    table = cells.measures.table

    def work(batch: slice) -> _Overlaps:
        corners = _corners(cells, batch)
        found = _clip.lattice(corners, corners.shape[1], table[batch], west, east, lat, moments)
        records = _records(found, moments)
        row, strip = np.divmod(records["second"], len(west))
        place = row_of[row] * lattice.shape[1] + column_of[strip]
        if not lattice.is_whole:
            place, present = locate(lattice.index, place)
            place, records = place[present], records[present]
        polygon = records["first"] + batch.start
        return (
            _Overlaps(polygon, place, records) if is_target else _Overlaps(place, polygon, records)
        )

    return work


def _narrow_columns(west: Floats, east: Floats) -> tuple[Ints, Floats, Floats]:
    """Strips of at most 90°, from west to east: each one's column and its two edges."""
    order = np.argsort(west)
    strips = np.ceil((east - west - edges.ROUND_OFF) / 90).astype(np.int64)
    place, strip = spread(strips[order])
    column = order[place]
    west, east = west[column], east[column]
    last = strip == strips[column] - 1
    return column, west + 90 * strip, np.where(last, east, west + 90 * (strip + 1))
