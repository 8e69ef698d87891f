"""Finding what lies near what. It is done in three dimensions, where there is no pole or seam."""

from functools import partial, reduce

import numpy as np

from gridlink.grids import _search
from gridlink.grids.arrays import Floats, Ints, dot
from gridlink.grids.batches import for_each, in_batches

_SLACK = 1e-12


def enclose(corners: Floats) -> Floats:
    """Boxes, as (n, 2, 3) low and high ends, round polygons given as (n, corners, 3) vectors."""
    each = list(corners.swapaxes(0, 1))
    low, high = reduce(np.minimum, each), reduce(np.maximum, each)
    # A flat polygon in a ball of radius r is at most 1 - sqrt(1 - r²) <= r² below the sphere.
    bulge = (dot(high - low, high - low) / 4 + _SLACK)[:, None]
    return np.stack([low - bulge, high + bulge], axis=1)


class BoxTree:
    """A balanced binary tree of boxes, in the order of a curve that fills space."""

    def __init__(self, boxes: Floats) -> None:
        self._order = np.argsort(_morton(boxes[:, 0] + boxes[:, 1]))
        leaves = 1 << max(len(boxes) - 1, 0).bit_length()
        nodes = self._nodes = np.empty((2 * leaves, 2, 3))
        used = nodes[leaves : leaves + len(boxes)]
        in_batches(lambda at: np.copyto(used[at], boxes.take(self._order[at], axis=0)), len(boxes))
        nodes[leaves + len(boxes) :] = [[np.inf], [-np.inf]]
        while leaves := leaves // 2:
            parents, children = nodes[leaves : 2 * leaves], nodes[2 * leaves : 4 * leaves]
            in_batches(partial(_enclose_pairs, parents, children.reshape(-1, 2, 2, 3)), leaves)

    def meeting(self, boxes: Floats) -> tuple[Ints, Ints]:
        """Every pair of one of these boxes and one of the tree's that meet, by their places."""
        pairs = np.frombuffer(_search.descend(self._nodes, boxes), np.int64).reshape(-1, 2)
        return pairs[:, 0].copy(), self._order[pairs[:, 1]]


def _enclose_pairs(parents: Floats, pairs: Floats, batch: slice) -> None:
    left, right = pairs[batch, 0], pairs[batch, 1]
    np.minimum(left[:, 0], right[:, 0], out=parents[batch, 0])
    np.maximum(left[:, 1], right[:, 1], out=parents[batch, 1])


def _morton(points: Floats) -> Ints:
    """Codes with the bits of the three coordinates interleaved."""
    least = np.array([each.min(initial=np.inf) for each in points.T])
    most = np.array([each.max(initial=-np.inf) for each in points.T])
    scale = (2**20 - 1) / max((most - least).max(), _SLACK)
    ten_bits = np.arange(1024)
    spaced = sum((ten_bits >> bit & 1) << 3 * bit for bit in range(10)) + np.zeros_like(ten_bits)

    def codes(batch: slice) -> Ints:
        whole = ((points[batch] - least) * scale).astype(np.int64)
        x, y, z = (spaced[whole >> 10] << 30 | spaced[whole & 1023]).T
        return np.asarray(x << 2 | y << 1 | z)

    return np.concatenate(in_batches(codes, len(points)))


def coinciding(points: Floats, tolerance: Floats) -> Ints:
    """For each unit vector, the place of the first that is within the tolerances of both."""
    first = np.arange(len(points))
    along, margin = np.ascontiguousarray(points[:, 0]), 4 * tolerance.max(initial=0)
    cuts = np.linspace(along.min(initial=1), along.max(initial=-1), 2 + min(len(points) >> 16, 15))
    cuts[0], cuts[-1] = -np.inf, np.inf

    def match(slab: int) -> None:
        low, high = cuts[slab : slab + 2]
        near = np.flatnonzero((low - margin <= along) & (along < high + margin))
        found = np.empty_like(near)
        _search.coincide(points.take(near, axis=0), tolerance[near], found)
        later = np.flatnonzero(found < np.arange(len(near)))
        later = later[(low <= along[near[later]]) & (along[near[later]] < high)]
        first[near[later]] = near[found[later]]

    for_each(match, range(len(cuts) - 1))
    return first
