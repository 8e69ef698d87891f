"""Moves the source area that no target covers to the nearest target, so that no flux is lost."""

import numpy as np
from msgspec import structs

from gridlink.grids import edges
from gridlink.grids.arrays import Floats, Ints, locate, spread, starts_of
from gridlink.grids.cells import Cells
from gridlink.grids.polygons import EARTH_RADIUS
from gridlink.regrid.nearest import closest
from gridlink.regrid.rows import Rows
from gridlink.regrid.weights import weights

_STRAY = 1e-10
"""A smaller uncovered share of a source cell is round-off."""


def with_strays(rows: Rows, source: Cells, target: Cells, whole: Cells, within: float) -> Rows:
    """Adds the source area that no unmasked target covers to the nearest one that exists.

    What is more than `within` metres from that, centre to centre, is dropped.
    """
    if not len(source) or not target.mask.any():
        return rows
    near = whole.take(whole.touching(source.cover(180)))
    loose = _uncovered(source, near)
    strays = source.take(loose > _STRAY)
    lost = loose[loose > _STRAY] * strays.source_area()
    if rows.offsets is not None:  # With no slope, the parts of such a cell add up to its whole.
        level = locate(strays.index, rows.sources)[1]
        rows = structs.replace(rows, offsets=np.where(level[:, None], 0, rows.offsets))
    # Copies of a repeated target cell share its place, so all get what the first one gets.
    own = np.flatnonzero(target.mask)
    first_copy = whole.index[whole.originals[np.searchsorted(whole.index, target.index[own])]]
    goal, degrees = closest(strays, whole)
    goal[np.radians(degrees) * EARTH_RADIUS > within] = -1
    by_goal = np.argsort(goal, kind="stable")
    begin, end = (np.searchsorted(goal[by_goal], first_copy, side) for side in ("left", "right"))
    cell, step = spread(end - begin)
    stray, row = by_goal[begin[cell] + step], own[cell]
    return with_entries(rows, row, strays.index[stray], lost[stray] / target.area()[row])


def _uncovered(source: Cells, by: Cells) -> Floats:
    """The share of each cell's source area."""
    loose = 1 - weights("conservative", by, source).sums()
    if source.rectilinear:
        (west, east), column = edges.source_columns(source.lon), source.rows_and_columns()[1]
        is_cut = east - west < np.abs(np.diff(source.lon))
        loose[(east == west)[column]] = 0
        for k in np.flatnonzero(is_cut & (east > west)):
            lon = source.lon.copy()
            lon[k : k + 2] = lon[k : k + 2].clip(west[k], east[k])
            cut = structs.replace(source.take(column == k), lon=lon)
            loose[column == k] = 1 - weights("conservative", by, cut).sums()
    return loose


def with_entries(rows: Rows, row: Ints, source: Ints, weight: Floats) -> Rows:
    """Further first-order entries. One for a pair that has an entry already comes after it."""
    row, source = np.append(rows.targets(), row), np.append(rows.sources, source)
    order = np.lexsort((source, row))
    offsets = rows.offsets
    if offsets is not None:
        offsets = np.concatenate([offsets, np.zeros((len(weight), 2))])[order]
    starts = starts_of(np.bincount(row, minlength=len(rows)))
    return Rows(starts, source[order], np.append(rows.weights, weight)[order], offsets, rows.slopes)
