"""Moves the source area that no target covers to the nearest target, and spreads what arrives."""

import numpy as np
from msgspec import structs

from gridlink.config.spec import EARTH_RADIUS
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Floats, Ints, dot, locate, spread, starts_of, sums
from gridlink.grids.cells import Cells
from gridlink.regrid.nearest import closest
from gridlink.regrid.rows import Rows
from gridlink.regrid.weights import weights

_STRAY = 1e-10
"""A smaller uncovered share of a source cell is round-off."""
_MOST_SPREAD = 30_000_000
"""The weights that spreading may make in one shard. Planning them takes several GB."""
_SLACK = 1e-9


def with_strays(rows: Rows, source: Cells, target: Cells, around: Cells, within: float) -> Rows:
    """Adds the source area that no cell of `around` covers to the nearest of them.

    What is more than `within` metres from that, centre to centre, is dropped. `around` must have
    every receiving cell of the target's grid that could take a stray from these targets.
    """
    if not (len(source) and len(around) and target.mask.any()):
        return rows
    near = around.take(around.touching(source.cover(180)))
    lost = uncovered(source, near.counted())
    is_stray = lost > _STRAY * source.area()
    if not is_stray.any():
        return rows
    strays, lost = source.take(is_stray), lost[is_stray]
    if rows.offsets is not None:  # With no slope, the parts of such a cell add up to its whole.
        level = locate(strays.index, rows.sources)[1]
        rows = structs.replace(rows, offsets=np.where(level[:, None], 0, rows.offsets))
    # Copies of a repeated target cell share its place, so all get what the first one gets.
    own, first_copy = np.flatnonzero(target.mask), _first_copies(target.unmasked(), around)
    goal, degrees = closest(strays, around)
    goal[np.radians(degrees) * EARTH_RADIUS > within] = -1
    by_goal = np.argsort(goal, kind="stable")
    begin, end = (np.searchsorted(goal[by_goal], first_copy, side) for side in ("left", "right"))
    cell, step = spread(end - begin)
    stray, row = by_goal[begin[cell] + step], own[cell]
    return with_entries(rows, row, strays.index[stray], lost[stray] / target.area()[row])


def _first_copies(cells: Cells, around: Cells) -> Ints:
    """For each cell, the index of the first of `around` in its place, or else its own."""
    both = Cells.merge([around, cells])
    theirs = np.searchsorted(both.index, around.index)
    places, at = np.unique(both.originals[theirs], return_index=True)
    first = both.index.copy()
    first[places] = around.index[at]
    return np.asarray(first[both.originals[np.searchsorted(both.index, cells.index)]])


def spread_out(source: Cells, target: Cells, around: Cells, within: float, metres: float) -> Rows:
    """Rows by which all that a cell receives, strays too, is shared by area within its plume.

    A plume is the cells whose centres are within `metres` of the receiving one's. `around` must
    also have the whole of each plume that reaches these targets.
    """
    from scipy.sparse import csr_array
    from scipy.spatial import KDTree

    chord = 2 * np.sin(min(metres / EARTH_RADIUS, np.pi) / 2)
    sea = around.counted()
    points, own, area = sea.points(), target.unmasked().points(), sea.area()
    near = np.flatnonzero(KDTree(own).query(points, distance_upper_bound=chord + _SLACK)[0] < 3)
    mouths = sea.take(near)
    rows = weights("conservative", source, mouths, rounding=0)
    rows = with_strays(rows, source, mouths, around, within)
    counts = np.diff(rows.starts)
    near, counts = near[counts > 0], counts[counts > 0]
    reached = KDTree(points).query_ball_point(points[near], chord, return_length=True)
    if (size := int((reached * counts).sum())) > _MOST_SPREAD:
        raise ConfigError(
            f"spread would make up to {size:,} weights on one machine, and {_MOST_SPREAD:,} is the "
            "most. Mask the producer's cells that never have any flux, or spread less far."
        )
    mouth, cell = _pairs(points[near], points, chord)
    share = area[near] / sums(mouth, area[cell], len(near))
    cell, mouth = _pairs(own, points[near], chord)
    starts = starts_of(np.bincount(cell, minlength=len(own)))
    plumes = csr_array((share[mouth], mouth, starts), (len(own), len(near)))
    entries = rows.weights, np.searchsorted(source.index, rows.sources), starts_of(counts)
    made = plumes @ csr_array(entries, (len(near), len(source)))
    made.sort_indices()
    rows = Rows(made.indptr.astype(np.int64), source.index[made.indices], made.data)
    return rows.scattered(target.mask)


def _pairs(points: Floats, others: Floats, chord: float) -> tuple[Ints, Ints]:
    """Ascending pairs of places. The trees only propose, so that every shard decides alike."""
    from scipy.spatial import KDTree

    found = KDTree(points).sparse_distance_matrix(
        KDTree(others), chord + _SLACK, output_type="ndarray"
    )
    ours, theirs = np.divmod(np.sort(found["i"] * len(others) + found["j"]), max(len(others), 1))
    apart = points[ours] - others[theirs]
    kept = dot(apart, apart) <= chord * chord
    return ours[kept], theirs[kept]


def uncovered(source: Cells, by: Cells) -> Floats:
    """Of each cell's source area, what the weights do not deliver."""
    rows = weights("conservative", source, by, rounding=0)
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
