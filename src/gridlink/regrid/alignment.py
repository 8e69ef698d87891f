"""Sides and lines that lie on another grid's, or on their own ring's seam, but for rounding.

All the cells that have one must move it alike, so that they still fit together.
"""

import numpy as np
from msgspec import structs

from gridlink.grids import edges, polygons
from gridlink.grids.arrays import Bools, Floats, Ints, dot, locate
from gridlink.grids.batches import in_batches
from gridlink.grids.cells import Cells
from gridlink.grids.search import BoxTree


def rounded_corners(cells: Cells) -> Bools:
    def work(batch: slice) -> Bools:
        return edges.is_rounded(cells.lon[batch]) | edges.is_rounded(cells.lat[batch])

    return np.concatenate(in_batches(work, len(cells.lon)))


def on_common_corners(target: Cells, source: Cells, rounding: float) -> Cells:
    """The target polygons, with each corner on any source's from which only rounding parts it.

    So a cell has one shape against all its sources, even those that lack the corner. A copy of a
    source has no others, and is left for the clipper to move.
    """
    ours, theirs = rounded_corners(target), rounded_corners(source)
    if not (rounding and len(source) and (ours.any() or theirs.any())):
        return target
    place, is_copy = locate(source.index, target.index)
    for own, other in (target.lon, source.lon), (target.lat, source.lat):
        is_copy &= own.shape[1] == other.shape[1] and (abs(own - other[place]) <= rounding).all(1)
    if is_copy.all():
        return target
    at = np.nonzero(np.broadcast_to(~is_copy[:, None], ours.shape))
    points = polygons.vectors(target.lon[at], target.lat[at])
    known = polygons.vectors(source.lon.ravel(), source.lat.ravel())
    widths = np.degrees(target.area() / np.radians(target.diameters()))
    most = np.radians(edges.leeway(widths, rounding))[at[0]]
    around = points[:, None] + most[:, None, None] * [[-1], [1]]
    corner, met = BoxTree(np.stack([known, known], axis=1)).meeting(around)
    step = points[corner] - known[met]
    apart = np.sqrt(dot(step, step))
    order = np.lexsort((met, apart))  # Every shard must break a tie alike.
    order = order[((apart <= most[corner]) & (ours[at][corner] | theirs.flat[met]))[order]]
    nearest = order[np.unique(corner[order], return_index=True)[1]]
    nearest = nearest[apart[nearest] > np.radians(edges.ROUND_OFF)]
    lon, lat, moved = target.lon.copy(), target.lat.copy(), tuple(n[corner[nearest]] for n in at)
    lon[moved], lat[moved] = source.lon.flat[met[nearest]], source.lat.flat[met[nearest]]
    return structs.replace(target, lon=lon, lat=lat)


def fitted(
    target: Cells, places: Ints, ours: Floats, theirs: Floats, is_rounded: Bools, rounding: float
) -> Floats:
    """The boxes of the targets at these places, as they lie against one source's box each.

    `is_rounded` is said of the sources. A target's side goes only by what both its cells know.
    """
    own, found = target.boxes().T, ours.T.copy()
    marks = edges.is_rounded(own)
    marks[:2] |= marks[2:].any(axis=0)
    for at in slice(0, 2), slice(2, 4):
        if (may := is_rounded | marks[at].take(places, axis=1)).any():
            most = may * edges.leeway(np.diff(own[at], axis=0)[0], rounding)[places]
            low, high = theirs.T[at].copy()
            found[at] = edges.onto(found[at], low, high, most, parts=4)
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


def rounding_if_nested(ours: Floats, theirs: Floats, rounding: float) -> float:
    """How far lines may move along an axis: only if one lattice's cells subdivide the other's."""
    rounding = edges.rounding_of((ours, theirs), rounding)
    if rounding and (_lie_on(ours, theirs, rounding) or _lie_on(theirs, ours, rounding)):
        return rounding
    return 0


def _lie_on(coarse: Floats, fine: Floats, rounding: float) -> bool:
    """Whether each coarse line that comes among the fine ones, at any turn, is one of them."""
    fine = np.sort(fine)
    lines = coarse - edges.whole_turns(coarse - fine[[0, -1]].mean())
    nearest = np.searchsorted(edges.middles(fine), lines)
    most = np.minimum(
        edges.leeway_of_edges(coarse, rounding), edges.leeway_of_edges(fine, rounding)[nearest]
    )
    return bool((np.abs(lines.clip(fine[0], fine[-1]) - fine[nearest]) <= most).all())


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
