"""The nearest cell, by the great-circle distance between centres."""

import numpy as np

from gridlink.grids.arrays import Floats, Ints
from gridlink.grids.cells import Cells

_TIE = 1e-13
"""Distances that differ by less than this, in radians, are equal."""


def closest(cells: Cells, among: Cells) -> tuple[Ints, Floats]:
    """For each cell, the global index of the nearest that counts in `among`, and how many degrees
    away it is. Ties go to the lowest index. If there is none at all, they are -1 and infinity.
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
        index[unsettled] = among.index[np.where(tied, places, tree.n).min(axis=1)]
        degrees[unsettled] = np.degrees(2 * np.arcsin(np.minimum(chords[:, 0] / 2, 1)))
        unsettled, count = unsettled[tied[:, -1]], count * 4
    return index, degrees
