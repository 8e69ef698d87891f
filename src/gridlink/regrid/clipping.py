"""Conservative weights where either grid is made of polygons."""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from gridlink.grids import boxes, edges, polygons
from gridlink.grids.arrays import Floats, Ints, distinct, locate, spread
from gridlink.grids.batches import in_batches
from gridlink.grids.cells import Cells
from gridlink.grids.search import BoxTree, enclose
from gridlink.regrid import _clip
from gridlink.regrid.alignment import fitted, on_common_corners, rounded_corners
from gridlink.regrid.rows import Rows, collect, combine

OVERLAP = [("first", "i8"), ("second", "i8"), ("area", "f8"), ("moment", "f8", 3)]


class _Overlaps(NamedTuple):
    source: Ints
    """Places in the subsets, not global indices."""
    target: Ints
    records: NDArray[Any]


def conservative(source: Cells, target: Cells, moments: bool, rounding: float = 0) -> Rows:
    if source.boxed and target.boxed:
        count, work = len(target), _between_boxes(source, target, moments, rounding)
    elif source.parallels:
        count, work = len(target), _against_boxes(target, source, False, moments)
    elif target.parallels:
        count, work = len(source), _against_boxes(source, target, True, moments)
    elif source.rectilinear:
        count, work = len(target), _against_lattice(target, source, False, moments)
    elif target.rectilinear:
        count, work = len(source), _against_lattice(source, target, True, moments)
    else:
        count = max(len(source), len(target))
        work = _against_polygons(source, target, moments, rounding)
    area = target.area()

    def weigh(batch: slice) -> tuple[Ints, Rows]:
        found = work(batch)
        targets, whole = distinct(found.target), area[found.target]
        return targets, collect(
            len(targets),
            np.searchsorted(targets, found.target),
            source.index[found.source],
            found.records["area"] / whole,
            found.records["moment"] / whole[:, None] if moments else None,
        )

    return combine(len(target), in_batches(weigh, count))


def _records(found: bytes, moments: bool) -> NDArray[Any]:
    return np.frombuffer(found, np.dtype(OVERLAP if moments else OVERLAP[:-1]))


def _corners(cells: Cells, batch: slice) -> Floats:
    return polygons.vectors(cells.lon[batch], cells.lat[batch])


def _against_polygons(
    source: Cells, target: Cells, moments: bool, rounding: float
) -> Callable[[slice], _Overlaps]:
    """The smaller side goes in a tree, and the larger in batches. The target always cuts."""
    source_boxes, target_boxes = source.boxes(), target.boxes()
    target, by_source = on_common_corners(target, source, rounding), len(source) > len(target)
    many, few = (source, target) if by_source else (target, source)
    known, extents = np.empty((*few.lon.shape, 3)), np.empty((len(few), 2, 3))
    rounded = rounded_corners(few).tobytes()

    def prepare(batch: slice) -> None:
        known[batch] = _corners(few, batch)
        extents[batch] = enclose(known[batch]) + np.radians([[-rounding], [rounding]])

    in_batches(prepare, len(few))
    tree = BoxTree(extents)

    def work(batch: slice) -> _Overlaps:
        corners = _corners(many, batch)
        asked, met = tree.meeting(enclose(corners))
        subjects = corners, corners.shape[1], rounded_corners(many.take(batch)).tobytes(), asked
        windows = known, known.shape[1], rounded, met
        if not by_source:
            subjects, windows = windows, subjects
        records = _records(_clip.polygons(*subjects, *windows, moments, rounding), moments)
        first, second = (batch.start, 0) if by_source else (0, batch.start)
        there, here = records["first"] + first, records["second"] + second
        # A moved corner must reach no source of which a shard with fewer cells would not know.
        near = boxes.meet(source_boxes[there], target_boxes[here])
        return _Overlaps(there[near], here[near], records[near])

    return work


def _between_boxes(
    source: Cells, target: Cells, moments: bool, rounding: float
) -> Callable[[slice], _Overlaps]:
    if target.rectilinear:
        target = structs.replace(target, lon=edges.closed(target.lon, rounding))
    sources, targets = source.boxes(), target.boxes()
    is_rounded = np.asarray(edges.is_rounded(sources).any(axis=1))
    if source.rectilinear:
        column = source.rows_and_columns()[1]
        sources[:, :2] = np.stack(edges.source_columns(source.lon), axis=1)[column]
    index = boxes.Index(sources)

    def work(batch: slice) -> _Overlaps:
        asked, met, ours, theirs = index.meeting(targets[batch])
        common = fitted(target.take(batch), asked, ours, theirs, is_rounded[met], rounding)
        common = common.clip(theirs[:, [0, 0, 2, 2]], theirs[:, [1, 1, 3, 3]])
        real = (common[:, 1::2] - common[:, ::2] > edges.ROUND_OFF).all(axis=1)
        records = np.zeros(real.sum(), OVERLAP)
        records["area"] = boxes.area(common[real])
        if moments:
            records["moment"] = boxes.moment(common[real])
        return _Overlaps(met[real], asked[real] + batch.start, records)

    return work


def _against_boxes(
    cells: Cells, boxed: Cells, is_target: bool, moments: bool
) -> Callable[[slice], _Overlaps]:
    sides, bounds = boxed.boxes(), cells.boxes()
    index, count = boxes.Index(sides), max(len(boxed), 1)

    def work(batch: slice) -> _Overlaps:
        asked, met, *_ = index.meeting(bounds[batch])
        asked, met = np.divmod(distinct(asked * count + met), count)

        def clip(pairs: slice) -> NDArray[Any]:
            own, theirs = cells.take(asked[pairs] + batch.start), sides[met[pairs]]
            corners, table = polygons.vectors(own.lon, own.lat), own.measures.table
            found = _clip.boxes(corners, corners.shape[1], table, theirs, pairs.start, moments)
            return _records(found, moments)

        records = np.concatenate(in_batches(clip, len(asked)))
        polygon, box = asked[records["first"]] + batch.start, met[records["first"]]
        return _Overlaps(polygon, box, records) if is_target else _Overlaps(box, polygon, records)

    return work


def _against_lattice(
    cells: Cells, lattice: Cells, is_target: bool, moments: bool
) -> Callable[[slice], _Overlaps]:
    west, east = (edges.intervals if is_target else edges.source_columns)(lattice.lon)
    column_of, west, east = _narrow_columns(west, east)
    lat = np.sort(lattice.lat)
    row_of = np.argsort(lattice.lat[1:])

    def work(batch: slice) -> _Overlaps:
        own = cells.take(batch)
        corners, table = polygons.vectors(own.lon, own.lat), own.measures.table
        found = _clip.lattice(corners, corners.shape[1], table, west, east, lat, moments)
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
