"""Corners and lines that lie on a box's side, or on their own ring's seam, but for rounding.

Each corner is judged by itself, so all the cells that have it agree, and they still fit together.
"""

from collections.abc import Callable

import numpy as np
from msgspec import structs

from gridlink.grids import edges, polygons
from gridlink.grids.arrays import Bools, Floats, Ints
from gridlink.grids.cells import Cells

Sides = Callable[[Floats, Floats], tuple[Floats, Floats]]
"""Of some lines, the two that lie on either side of each corner's longitude or latitude."""


def rounded_corners(cells: Cells) -> Bools:
    return edges.is_rounded(cells.lon) | edges.is_rounded(cells.lat)


def fitted(
    target: Cells, places: Ints, ours: Floats, theirs: Floats, is_rounded: Bools, rounding: float
) -> Floats:
    """The boxes of the targets at these places, as they lie against one source's box each.

    `is_rounded` is said of the sources. A target's side goes only by what both its cells know.
    """
    own, found = target.boxes().T, ours.T.copy()
    for at, lines in (slice(0, 2), target.lon), (slice(2, 4), target.lat):
        sides, ends = found[at], theirs.T[at]
        if not target.rectilinear:
            marks = edges.is_rounded(own[at])
            if lines is target.lon:
                marks |= edges.is_rounded(own[2:]).any(axis=0)
            if (may := is_rounded | marks.take(places, axis=1)).any():
                most = may * edges.leeway(np.diff(own[at], axis=0)[0], rounding)[places]
                low, high = ends.copy()
                sides[:] = edges.onto(sides, low, high, most)
        elif rounding and (may := is_rounded | bool(edges.rounding_of((lines,), rounding))).any():
            turn = edges.whole_turns(sides[0] - own[at][0][places])
            given = sides - turn
            sides += may * (stretched(given, ends.copy() - turn, lines, rounding) - given)
    return found.T


def stretched(sides: Floats, ends: Floats, lines: Floats, rounding: float) -> Floats:
    """The targets' sides, as they lie if each line goes onto a source's end that it nearly meets.

    The lines between move in proportion, so that no fine cell bears a coarse source's rounding
    alone. But the seam stays, so that its two sides fit.
    """
    rising = np.sort(lines)
    nearest = np.searchsorted(edges.middles(rising), ends)
    line, most = rising[nearest], edges.leeway_of_edges(rising, rounding)[nearest]
    places = np.where(edges.onto(line, ends[0], ends[1], most) == ends, line, ends)
    seam = lines[0] + 360 * np.floor((sides.mean(axis=0) - lines[0]) / 360)
    low, high = within = places.clip(seam, seam + 360)
    down, up = (ends - places) * (np.abs(within - places) <= rounding)
    away = np.stack([sides - low, high - sides]) / np.maximum(high - low, rounding)
    of_low, of_high = 1 - away.clip(0, 1)
    return np.asarray(sides + (down * of_low + up * of_high))


def aligned(
    cells: Cells, lines: tuple[Floats, Floats], sides: Sides, rounding: float, are_targets: bool
) -> tuple[Floats, Floats]:
    """The corners and the measures with which to clip the cells, so that they leave no slivers.

    A target's corners move onto the lines. A source keeps its shape and only takes the moved
    corners' bounds: no line outside those cuts it, so it is shared out whole.
    """
    own, table = (cells.lon, cells.lat), cells.measures.table
    lon, lat = (_onto_lines(cells, n, lines[n], sides, rounding, are_targets) for n in (0, 1))
    if lon is not cells.lon or lat is not cells.lat:
        moved, table = ((lon != cells.lon) | (lat != cells.lat)).any(axis=1), table.copy()
        measures = polygons.measure(lon[moved], lat[moved])
        polygons.Measures(table).box[moved] = measures.box
        if are_targets:
            own, table[moved] = (lon, lat), measures.table
    return polygons.vectors(*own), table


def _onto_lines(
    cells: Cells, axis: int, lines: Floats, sides: Sides, rounding: float, are_targets: bool
) -> Floats:
    """A corner moves only if it is a line's 32-bit copy, or the line is its copy.

    An ocean's corners may scatter round whole degrees. Those stay, and its fractions stay exact.
    """
    own = (cells.lon, cells.lat)[axis]
    if edges.is_short(lines).all() or not any(edges.is_rounded(x).any() for x in (lines, own)):
        return own
    low, high = sides(lines, own)
    turn = edges.whole_turns(own - (low + high) / 2)
    width = np.diff(cells.boxes()[:, 2 * axis : 2 * axis + 2])
    parts = 1000 if are_targets or lines.ndim == 1 else 4  # Unlike target boxes must agree.
    line = edges.onto(own, low + turn, high + turn, edges.leeway(width, rounding), parts)
    near = np.nonzero(line != own)
    ours, theirs = own[near], line[near]
    is_original = _is_copy(theirs, ours)
    if are_targets:
        is_original[is_original] = _is_fraction(ours[is_original])
    line[near] = np.where(is_original | _is_copy(ours, theirs), theirs, ours)
    return line


def _is_fraction(degrees: Floats) -> Bools:
    """Whether each is a simple one, by Euclid's algorithm, as the lines of an even grid are.

    A fine mesh has many other corners that round to a line, by chance.
    """
    part, rest = np.ones_like(degrees), np.abs(degrees - np.rint(degrees))
    while (on := rest > 1 / 4096).any():
        part[on], rest[on] = rest[on], np.abs(part[on] - rest[on] * np.rint(part[on] / rest[on]))
    return np.asarray(part * rest <= edges.ROUND_OFF)


def _is_copy(rounded: Floats, exact: Floats) -> Bools:
    """At any turn, since two cells may give their common corner at different ones."""
    turns = np.array([[-360], [0], [360]]) - edges.whole_turns(exact)
    is_same = (exact + turns).astype("f4") == rounded + turns
    return np.asarray(is_same.any(axis=0) & edges.is_rounded(rounded))


def closed(cells: Cells, around: Cells) -> Cells:
    """A target's cells, with each corner that is a turn east of another but for rounding just so.

    An exact ring is closed only where it overlaps by that little, so that a total counts once.
    `around` has at least those cells of the grid that touch these.
    """
    if cells.rectilinear:
        lon = edges.closed(cells.lon, edges.LAST_BIT)
        within = lon.clip(lon[0] - 360, lon[0] + 360)
        apart, most = np.abs(within - lon), edges.leeway_of_edges(lon, edges.LAST_BIT)
        moves = (apart > edges.ROUND_OFF) & (apart <= most)
        return structs.replace(cells, lon=np.where(moves, within, lon))
    last = cells.lon[cells.mask].max(initial=-np.inf)
    again = around.mask[:, None] & (around.lon + 360 <= last + edges.LAST_BIT)
    seam = np.unique(around.lat[again] + 1j * (around.lon[again] + 360))  # By latitude first.
    if not len(seam):
        return cells
    at = np.nonzero(cells.mask[:, None] & (cells.lon >= seam.imag.min() - edges.LAST_BIT))
    most = np.minimum(edges.LAST_BIT, np.diff(cells.boxes()[at[0], :2])[:, 0] / 100)
    own, lon = cells.lat[at] + 1j * cells.lon[at], cells.lon.copy()
    other = seam[np.searchsorted(seam[:-1], own - 1j * most)]
    apart = np.abs(other - own)
    most *= (other.imag < own.imag) | edges.is_rounded(own.imag) | edges.is_rounded(other.imag)
    lon[at] = np.where((apart > edges.ROUND_OFF) & (apart <= most), other.imag, own.imag)
    return cells if np.array_equal(lon[at], own.imag) else structs.replace(cells, lon=lon)
