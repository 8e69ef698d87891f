"""Weights of a point's nearest neighbours: by inverse distance, or by a Gaussian of distance."""

from itertools import combinations

import numpy as np

from gridlink.grids.arrays import Bools, Floats, Ints, dot
from gridlink.grids.cells import Cells
from gridlink.regrid.nearest import closest
from gridlink.regrid.poles import in_portions, thinned
from gridlink.regrid.rows import Rows, collect

_TIE = 1e-13
"""Distances that differ by less than this, in radians, are equal."""


def interpolate(source: Cells, target: Cells, count: int, variance: float) -> Rows:
    """A neighbour that lies over √count cells beyond the nearest is left out.

    So no value comes from across a continent, and a row needs only the sources near it.
    """
    points = source.points()
    near, distances = search(target.points(), points, count)
    used = distances <= distances[:, :1] + count**0.5 * np.radians(source.diameters())[near[:, :1]]
    shares = weigh(distances, used, points[near], variance)
    if not variance and len(on := np.flatnonzero(distances[:, :1] <= _TIE)):
        # Several sources may have this very centre, as on a pole, and one may be the cell itself.
        near[on, 0] = np.searchsorted(source.index, closest(target.take(on), source)[0])
        shares[on] = np.arange(near.shape[1]) == 0
    row, at = np.nonzero(shares)
    return collect(len(target), row, source.index[near[row, at]], shares[row, at])


def weigh(distances: Floats, used: Bools, neighbours: Floats, variance: float) -> Floats:
    """By a Gaussian, or with no variance by distance."""
    if variance:
        return _by_gaussian(distances, used, _spacing(neighbours, used), variance)
    return by_distance(distances, used)


def search(points: Floats, among: Floats, count: int) -> tuple[Ints, Floats]:
    """For each unit vector, the places of the nearest `count` and their distances in radians.

    Ties go to the lowest place. With fewer than `count` to choose from, all are given.
    """
    from scipy.spatial import KDTree

    count = min(count, len(among))
    kept, (asking, asker) = thinned(among, max(count, 1))[0], thinned(points)
    found = np.zeros((len(asking), count), np.int64)
    tree = KDTree(among[kept], leafsize=32, balanced_tree=False, compact_nodes=False)
    unsettled, asked = np.arange(len(asking) if count else 0), count + 1
    while len(unsettled):
        left = []
        for some in in_portions(unsettled, asked):
            chords, places = tree.query(points[asking[some]], asked)
            tier = np.cumsum(np.diff(np.minimum(chords, 3), prepend=-1) > _TIE, axis=1)
            found[some] = np.take_along_axis(places, np.lexsort((places, tier))[:, :count], 1)
            left.append(some[tier[:, count - 1] == tier[:, -1]])
        unsettled, asked = np.concatenate(left), asked * 2
    found = kept[found[asker]]
    return found, arcs(points[:, None], among[found])


def arcs(a: Floats, b: Floats) -> Floats:
    """The distances between unit vectors, in radians."""
    return np.asarray(2 * np.arcsin(np.minimum(np.sqrt(dot(a - b, a - b)) / 2, 1)))


def by_distance(distances: Floats, used: Bools) -> Floats:
    """Shares that go by 1 / distance. A point that lies on a neighbour takes that alone."""
    touches = used & (distances <= _TIE)
    nearness = used / np.maximum(distances, _TIE)
    return _shares(np.where(touches.any(axis=1, keepdims=True), touches, nearness))


def _spacing(neighbours: Floats, used: Bools) -> Floats:
    """For each point, the mean distance between two of its used neighbours."""
    total, pairs = np.zeros((2, len(used)))
    for a, b in combinations(range(used.shape[1]), 2):
        both = used[:, a] & used[:, b]
        total += both * arcs(neighbours[:, a], neighbours[:, b])
        pairs += both
    return np.asarray(total / np.maximum(pairs, 1))


def _by_gaussian(distances: Floats, used: Bools, scale: Floats, variance: float) -> Floats:
    """Shares that go by exp(-d² / 2vD²), where D is each point's `scale`."""
    width = 2 * variance * np.maximum(scale, _TIE) ** 2
    squares = np.where(used, distances**2, np.inf)
    # Taken from the nearest, so that a narrow bell does not round all of them to 0.
    beyond = squares - squares.min(axis=1, keepdims=True, initial=np.pi**2)
    return _shares(np.exp(-beyond / width[:, None]))


def _shares(weights: Floats) -> Floats:
    total = weights.sum(axis=1, keepdims=True)
    return np.asarray(weights / np.where(total > 0, total, 1))
