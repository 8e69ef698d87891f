"""Weights by any method, for any part of the target grid."""

import math

import numpy as np
from msgspec import structs

from gridlink.config.quantities import neighbourhood
from gridlink.config.spec import Method
from gridlink.grids import edges
from gridlink.grids.arrays import Bools, distinct, starts_of
from gridlink.grids.cells import Cells
from gridlink.regrid import clipping, nearest, neighbours, second_order, separable
from gridlink.regrid.holding import holding
from gridlink.regrid.interpolation import bilinear, patch
from gridlink.regrid.rows import Rows

_SLIVER = 1e-3
"""The share of a cell by which a grid may overlap itself."""

_UNLIKE = 1.01
"""Largest cells beyond this ratio are not those of one grid, under one mask or another."""


def rounding_for(source: Cells, target: Cells, diameters: tuple[float, float] = (1, 1)) -> float:
    """How far a target's edges may move. The diameters are the greatest in each whole grid.

    They move only between lattices, and between what may be two copies of one grid. Other cells
    would not fit together afterwards, or a fine one would bear a coarse one's rounding alone.
    """
    is_copy = (
        source.boxed == target.boxed
        and math.prod(source.shape) == math.prod(target.shape)
        and max(diameters) < _UNLIKE * min(diameters)
    )
    return edges.LAST_BIT * (is_copy or (source.rectilinear and target.rectilinear))


def weights(
    method: Method,
    source: Cells,
    target: Cells,
    copies: bool = False,
    rounding: float = edges.LAST_BIT,
) -> Rows:
    """One row for each of `target`'s cells.

    Under every method, a row is empty exactly if its cell is masked or overlaps no unmasked source.
    A row has the same bits whichever other cells are given, as long as `source` holds every
    unmasked cell within `reach` of that target cell.

    Against each source, a target's edges or corners are moved onto the source's, if they are within
    `rounding` degrees of them, either came from 32-bit numbers, and `rounding_for` allows it. So
    those leave no slivers, and each source is still shared out whole. A row's sum is then off by
    that rounding.

    With `copies`, equal grids copy even where they overlap themselves by rounding. Such rows do not
    conserve by `source_area`, which leaves that overlap out.
    """
    source, existing = source.counted(), target.unmasked()
    rounding = min(rounding, rounding_for(source, target))
    rows = _overlaps(source, existing, method == "conservative2", rounding)
    copied = np.zeros(len(existing), bool)
    if copies:
        rows, copied = _without_slivers(rows, source, existing)
    if method == "conservative2":
        rows = second_order.with_slopes(rows, source, existing)
        assert rows.offsets is not None
        rows.offsets[rows.starts[:-1][copied]] = 0
    elif method != "conservative":
        covered = np.diff(rows.starts) > 0
        existing, rows = (
            existing.take(covered),
            Rows(distinct(rows.starts), rows.sources, rows.weights),
        )
        if method == "bilinear":
            rows = bilinear.interpolate(source, existing, rows)
        elif method == "patch":
            rows = patch.interpolate(source, existing, bilinear.interpolate(source, existing, rows))
        elif numbers := neighbourhood(method):
            rows = neighbours.interpolate(source, existing, *numbers)
        else:
            count = len(existing)
            rows = Rows(np.arange(count + 1), nearest.closest(existing, source)[0], np.ones(count))
        rows = rows.scattered(covered)
    return rows.scattered(target.mask)


def _overlaps(source: Cells, target: Cells, moments: bool, rounding: float) -> Rows:
    """A point lies wholly in the cell that holds it."""
    if target.are_points:
        rows = holding(source, target)
        return structs.replace(rows, offsets=target.points()[rows.targets()]) if moments else rows
    overlap = separable if source.rectilinear and target.rectilinear else clipping
    found: Rows = overlap.conservative(source, target, moments, rounding)
    return found


def whole_but_for_rounding(rows: Rows, source: Cells, target: Cells) -> Bools:
    """For each conservative row: is it only by its moved edges that its sum is not 1?"""
    total, across = rows.sums(), target.diameters()
    rim = 4 * np.radians(edges.LAST_BIT) * np.radians(across)
    excess = np.abs(total - 1)
    found: Bools = (total > 0) & (excess > edges.ROUND_OFF) & (excess * target.area() < rim)
    if found.any():
        unmoved = weights("conservative", source, target.take(found), rounding=0)
        found[found] = unmoved.sums() != total[found]
    return found


def with_whole_copies(rows: Rows, source: Cells, target: Cells) -> Rows:
    """A target that is itself a source takes just that, if only round-off says otherwise."""
    row = rows.targets()
    own = np.flatnonzero((abs(rows.weights - 1) < 1e-12) & (abs(rows.sums() - 1) < 1e-12)[row])
    if source.shape != target.shape or source.lon.shape[1:] != target.lon.shape[1:]:
        return rows
    theirs = np.searchsorted(source.index, rows.sources[own])
    corners = zip(source.corner_degrees(), target.corner_degrees(), strict=True)
    own = own[np.all([one[theirs] == other[row[own]] for one, other in corners], axis=(0, 2))]
    copied = np.isin(row, row[own])
    kept = ~copied
    kept[own] = True
    starts = starts_of(np.bincount(row[kept], minlength=len(rows)))
    return Rows(starts, rows.sources[kept], np.where(copied, 1, rows.weights)[kept])


def _without_slivers(rows: Rows, source: Cells, target: Cells) -> tuple[Rows, Bools]:
    """A target that is itself a source takes that alone. Also says which rows it has so set.

    A grid in single precision may overlap itself a little at its seam.
    """
    copied = np.zeros(len(target), bool)
    if source.rectilinear and target.rectilinear:
        alike = np.array_equal(source.lon, target.lon) and np.array_equal(source.lat, target.lat)
    else:
        alike = source.lon.shape[1:] == target.lon.shape[1:] and source.boxed == target.boxed
    if not alike or source.shape != target.shape:
        return rows, copied
    row, across = rows.targets(), np.zeros(len(rows.sources), bool)
    own = np.flatnonzero((rows.sums() < 1 + _SLIVER)[row] & (rows.weights > 1 - _SLIVER))
    if not source.rectilinear:
        own = own[np.diff(rows.starts)[row[own]] > 1]
        theirs, ours = np.searchsorted(source.index, rows.sources[own]), row[own]
        same = (source.lon[theirs] == target.lon[ours]) & (source.lat[theirs] == target.lat[ours])
        own = own[same.all(axis=1)]
    else:
        first, column = edges.originals(source.lon), target.rows_and_columns()[1][row]
        across = first[rows.sources % source.shape[1]] != first[column]
        own = own[~across[own]]
        west, east = edges.source_columns(source.lon)
        across &= (abs(np.diff(source.lon)) - (east - west) <= edges.SINGLE_PRECISION)[column]
    copied[row[own]] = True
    kept = ~(copied[row] | across)
    kept[own] = True
    starts = starts_of(np.bincount(row[kept], minlength=len(rows)))
    shares = np.where(copied[row], 1, rows.weights)[kept]
    offsets = None if rows.offsets is None else rows.offsets[kept]
    return Rows(starts, rows.sources[kept], shares, offsets), copied


def reach(method: Method, source_diameter: float, target_diameter: float) -> float:
    """How far from a target cell, in degrees, a source cell may be and still affect its row.

    The diameters are the greatest `Cells.diameter` of any part of each grid.
    """
    if method == "conservative":
        return 0.0
    if method == "nearest":
        return source_diameter + target_diameter
    if numbers := neighbourhood(method):
        return (1 + math.sqrt(numbers[0])) * source_diameter + target_diameter
    return (3 if method == "patch" else 2) * source_diameter
