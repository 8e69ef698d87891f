"""Weights between two rectilinear grids: a weight along longitude times one along latitude."""

import numpy as np

from gridlink.grids import edges
from gridlink.grids.arrays import Floats, Ints, locate, spread, starts_of
from gridlink.grids.batches import in_batches
from gridlink.grids.cells import Cells
from gridlink.regrid.alignment import rounding_if_nested, stretched
from gridlink.regrid.rows import Rows, collect, combine


def conservative(source: Cells, target: Cells, moments: bool, rounding: float) -> Rows:
    rows = _along_latitude(source, target, rounding)
    columns = _along_longitude(source, target, rounding)
    places = np.arange(len(target))

    def multiply(batch: slice) -> tuple[Ints, Rows]:
        part = target.take(batch)
        cell, down, across, index = _pairs(rows, columns, source, part)
        starts = starts_of(np.bincount(cell, minlength=len(part)))
        assert rows.offsets is not None and columns.offsets is not None
        offsets = rows.offsets[down] * columns.offsets[across] if moments else None
        weights = rows.weights[down] * columns.weights[across]
        return places[batch], Rows(starts, index, weights, offsets)

    return combine(len(target), in_batches(multiply, len(target)))


def _along_latitude(source: Cells, target: Cells, rounding: float) -> Rows:
    south, north = edges.intervals(target.lat)
    rounding = rounding_if_nested(source.lat, target.lat, rounding)
    row, other, low, high = _overlaps(*edges.intervals(source.lat), target.lat, rounding)
    whole = edges.band(south, north)[row]
    moments = edges.upward(low, high) / whole[:, None]
    return collect(len(south), row, other, edges.band(low, high) / whole, moments)


def _along_longitude(source: Cells, target: Cells, rounding: float) -> Rows:
    west, east = edges.intervals(target.lon)
    column, other, low, high = _overlaps_round(source.lon, target.lon, rounding)
    whole = (east - west)[column]
    moments = edges.across(low, high) / np.radians(whole)[:, None]
    return collect(len(west), column, other, (high - low) / whole, moments)


def _overlaps_round(
    source: Floats, target: Floats, rounding: float
) -> tuple[Ints, Ints, Floats, Floats]:
    """As `_overlaps`, for longitude edges: the source's are tried at every turn that may fit."""
    low, high = edges.source_columns(source)
    rounding = rounding_if_nested(source, target, rounding)
    target = edges.closed(target, rounding)
    turns = range(
        int((target.min() - high.max()) // 360), int((target.max() - low.min()) // 360) + 1
    )
    found = [_overlaps(low + 360 * n, high + 360 * n, target, rounding) for n in turns]
    column, other, begin, end = map(np.concatenate, zip(*found, strict=True))
    return column, other, begin, end


def _overlaps(
    low: Floats, high: Floats, lines: Floats, rounding: float
) -> tuple[Ints, Ints, Floats, Floats]:
    """Each overlap's target interval, source interval, beginning and end. `lines` are the target's.

    A source edge within round-off of a target edge is moved onto it, so that no sliver appears and
    none is lost: equal intervals overlap exactly.
    """
    target_low, target_high = edges.intervals(lines)
    order = np.flatnonzero(high - low > edges.ROUND_OFF)
    order = order[np.argsort(low[order])]
    first = np.searchsorted(
        np.maximum.accumulate(high[order]), target_low + edges.ROUND_OFF, "right"
    )
    last = np.searchsorted(low[order], target_high - edges.ROUND_OFF)
    target, step = spread(np.maximum(last - first, 0))
    source = order[first[target] + step]
    begin, end = sides = np.stack([target_low[target], target_high[target]])
    if rounding:
        begin, end = stretched(sides, np.stack([low[source], high[source]]), lines, rounding)
    begin = np.where(low[source] > begin + edges.ROUND_OFF, low[source], begin)
    end = np.where(high[source] < end - edges.ROUND_OFF, high[source], end)
    real = end - begin > edges.ROUND_OFF
    return target[real], source[real], begin[real], end[real]


def _pairs(
    rows: Rows, columns: Rows, source: Cells, target: Cells
) -> tuple[Ints, Ints, Ints, Ints]:
    """For each weight: its target's place, its entries in `rows` and `columns`, and its source."""
    row, column = target.rows_and_columns()
    cell, step = spread(np.diff(rows.starts)[row])
    down = rows.starts[row[cell]] + step
    strip, step = spread(np.diff(columns.starts)[column[cell]])
    across = columns.starts[column[cell]][strip] + step
    index = (rows.sources[down] * source.shape[1])[strip] + columns.sources[across]
    if not source.is_whole:
        present = locate(source.index, index)[1]
        strip, across, index = strip[present], across[present], index[present]
    return cell[strip], down[strip], across, index
