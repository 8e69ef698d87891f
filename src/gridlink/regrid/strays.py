"""Moves the source area that no target covers to the nearest target, so that no flux is lost."""

import numpy as np
from msgspec import structs

from gridlink.grids.arrays import Floats, Ints, locate, spread, starts_of, sums
from gridlink.grids.cells import Cells
from gridlink.grids.polygons import EARTH_RADIUS
from gridlink.regrid.nearest import closest
from gridlink.regrid.rows import Rows
from gridlink.regrid.weights import weights

_STRAY = 1e-10
"""A smaller uncovered share of a source cell is round-off."""


def with_strays(
    rows: Rows, source: Cells, target: Cells, whole: Cells, within: float, rounding: float
) -> Rows:
    """Adds the source area that no unmasked target covers to the nearest one that exists.

    What is more than `within` metres from that, centre to centre, is dropped.
    """
    if not len(source) or not target.mask.any():
        return rows
    near = whole.take(whole.touching(source.cover(180)))
    lost = _uncovered(source, near.counted(), rounding)
    is_stray = lost > _STRAY * source.area()
    strays, lost = source.take(is_stray), lost[is_stray]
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


def _uncovered(source: Cells, by: Cells, rounding: float) -> Floats:
    """Of each cell's source area, what the weights do not deliver."""
    rows = weights("conservative", source, by, rounding=rounding)
    place, overlaps = (
        locate(source.index, rows.sources)[0],
        rows.weights * by.area()[rows.targets()],
    )
    return source.source_area() - sums(place, overlaps, len(source))


def with_entries(rows: Rows, row: Ints, source: Ints, weight: Floats) -> Rows:
    """Further first-order entries. One for a pair that has an entry already comes after it."""
    row, source = np.append(rows.targets(), row), np.append(rows.sources, source)
    order = np.lexsort((source, row))
    offsets = rows.offsets
    if offsets is not None:
        offsets = np.concatenate([offsets, np.zeros((len(weight), 2))])[order]
    starts = starts_of(np.bincount(row, minlength=len(rows)))
    return Rows(starts, source[order], np.append(rows.weights, weight)[order], offsets, rows.slopes)
