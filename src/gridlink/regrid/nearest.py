"""The nearest cell, by the great-circle distance between centres."""

from itertools import chain

import numpy as np

from gridlink.grids.arrays import Floats, Ints, dot, spread, unit
from gridlink.grids.cells import Cells
from gridlink.grids.edges import SINGLE_PRECISION
from gridlink.grids.polygons import tolerance
from gridlink.regrid.poles import in_portions, thinned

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
    if not len(among):
        return np.full(len(cells), -1), np.full(len(cells), np.inf)
    sources, targets = among.points(), cells.points()
    (kept, stands), (asking, asker) = thinned(sources), thinned(targets)
    tree = KDTree(sources[kept], leafsize=32, balanced_tree=False, compact_nodes=False)
    chosen, least = np.zeros(len(asking), np.int64), np.zeros(len(asking))
    is_crowded = np.append(np.bincount(stands) > 1, False)  # The last is for no neighbour.
    has_rivals, is_rival = np.zeros(len(asking), bool), np.zeros(len(is_crowded), bool)
    unsettled, count = np.arange(len(asking)), 2
    while len(unsettled):
        left = []
        for some in in_portions(unsettled, count):
            chords, places = tree.query(targets[asking[some]], count)
            tied = chords <= chords[:, :1] + _TIE
            chosen[some], least[some] = np.where(tied, places, tree.n).min(axis=1), chords[:, 0]
            shared = (tied[:, 1] | is_crowded[places[:, 0]]) & (chords[:, 0] <= _SAME_CENTRE)
            has_rivals[some], is_rival[places[shared][tied[shared]]] = shared, True
            left.append(some[tied[:, -1]])
        unsettled, count = np.concatenate(left), count * 4
    index, least = among.index[kept[chosen[asker]]], least[asker]
    if (shared := has_rivals[asker]).any():
        itself = _itself(cells.take(shared), among.take(is_rival[stands]), least[shared] + _TIE)
        index[shared] = np.where(itself < 0, index[shared], itself)
    return index, np.degrees(2 * np.arcsin(np.minimum(least / 2, 1)))


def _itself(cells: Cells, among: Cells, within: Floats) -> Ints:
    """For each cell, the lowest index with its centroid and a centre so near to its own, or -1."""
    from scipy.spatial import KDTree

    ours, theirs = unit(cells.moments()), unit(among.moments())
    near = tolerance(cells.area(), cells.diameters())
    found = KDTree(theirs).query_ball_point(ours, 2 * near + _TIE)
    cell = spread(np.fromiter(map(len, found), np.int64))[0]
    other = np.fromiter(chain.from_iterable(found), np.int64)
    centroids, centres = theirs[other] - ours[cell], among.points()[other] - cells.points()[cell]
    same = dot(centroids, centroids) <= near[cell] ** 2
    same &= dot(centres, centres) <= within[cell] ** 2
    first = np.full(len(cells), len(among))
    np.minimum.at(first, cell[same], other[same])
    return np.asarray(np.append(among.index, -1)[first])
