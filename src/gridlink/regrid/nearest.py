"""The nearest cell, by the great-circle distance between centres."""

import numpy as np

from gridlink.grids.arrays import Floats, Ints, dot, unit
from gridlink.grids.cells import Cells
from gridlink.grids.edges import SINGLE_PRECISION
from gridlink.grids.polygons import tolerance

_TIE = 1e-13
"""Distances that differ by less than this, in radians, are equal."""
_SAME_CENTRE = np.radians(SINGLE_PRECISION)


def closest(cells: Cells, among: Cells) -> tuple[Ints, Floats]:
    """For each cell, the global index of the nearest that counts in `among`, and how many degrees
    away it is. If there is none at all, they are -1 and infinity.

    Ties go to the lowest index, unless one is the cell itself, as in a row centred on a pole.
    """
    from scipy.spatial import KDTree

    among = among.counted()
    index, degrees = np.full(len(cells), -1), np.full(len(cells), np.inf)
    if not len(among):
        return index, degrees
    tree = KDTree(among.points(), leafsize=32, balanced_tree=False, compact_nodes=False)
    points = cells.points()
    unsettled, count = np.arange(len(cells)), 2
    while len(unsettled):
        chords, places = tree.query(points[unsettled], count)
        tied = chords <= chords[:, :1] + _TIE
        chosen = np.where(tied, places, tree.n).min(axis=1)
        if (shared := np.flatnonzero(tied[:, 1] & (chords[:, 0] <= _SAME_CENTRE))).size:
            others = np.where(tied[shared], places[shared], chosen[shared, None])
            chosen[shared] = _itself(cells.take(unsettled[shared]), among, others)
        index[unsettled] = among.index[chosen]
        degrees[unsettled] = np.degrees(2 * np.arcsin(np.minimum(chords[:, 0] / 2, 1)))
        unsettled, count = unsettled[tied[:, -1]], count * 4
    return index, degrees


def _itself(cells: Cells, among: Cells, places: Ints) -> Ints:
    """Of each cell's row of places, the first that has its centroid; or else the first of all."""
    apart = unit(among.moments()[places]) - unit(cells.moments())[:, None]
    same = dot(apart, apart) <= tolerance(cells.area(), cells.diameters())[:, None] ** 2
    return np.asarray(np.where(same, places, places + len(among)).min(axis=1) % len(among))
