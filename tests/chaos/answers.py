"""What a read must hold, worked out without Gridlink's weights.

Between two lattices the answer is exact. On real grids it is a range: a value lies between those
of the source cells that may touch its cell.
"""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.spatial import KDTree

from tests.chaos.meshes import Lattice
from tests.chaos.workload import invalid, values


class Answer(NamedTuple):
    """For each cell, rank after rank."""

    low: np.ndarray
    high: np.ndarray
    missing: np.ndarray
    present: np.ndarray
    """A cell on a coast of a real grid may be neither surely missing nor surely present."""
    fraction: np.ndarray | None


class Answers:
    """For one input of one component."""

    def __init__(self, workload, consumer, name):
        target = workload.components[consumer]
        source = workload.components[target.inputs[name].producer]
        by_rank = [target.cells(rank) for rank in range(target.ranks)]
        self.spans = [slice(*span) for span in pairwise(np.cumsum([0, *map(len, by_rank)]))]
        self.rows = [span.start + workload.sampled(span.stop - span.start) for span in self.spans]
        """Of each rank's span, the cells that are recorded one by one."""
        self.cells = cells = np.concatenate(by_rank)
        self._exact = isinstance(source.mesh, Lattice)
        found = (_overlaps if self._exact else _neighbours)(source.mesh, target.mesh, cells)
        maybe, surely = (
            sparse.csr_array(matrix * target.mesh.mask[cells, None] * source.mesh.mask)
            for matrix in found
        )
        maybe.eliminate_zeros()
        surely.eliminate_zeros()
        self._sources = np.unique(maybe.indices)
        self._maybe, self._surely = maybe[:, self._sources], surely[:, self._sources]
        self._size, self._owners = len(source.owner), source.owner[self._sources]
        self.needs = [np.unique(self._owners[self._surely[span].indices]) for span in self.spans]
        """For each consumer rank, producer ranks that it is sure to need."""

    def answer(self, field, dtype, variants):
        """`variants` gives, for each step in the window, the variant of each producer rank."""
        sources, total, count = self._sources, 0.0, 0.0
        for step, by_rank in variants.items():
            valid = ~invalid(field, sources, self._size, step)
            put = values(sources, self._size, step, by_rank[self._owners]).astype(dtype)
            total, count = total + valid * put.astype(float), count + valid
        covered = self._maybe @ count
        missing, present = covered == 0, self._surely @ count > 0
        with np.errstate(invalid="ignore"):
            if self._exact:
                value = self._maybe @ total / covered
                return Answer(value, value, missing, present, covered / len(variants))
            touching = np.append((total / count)[self._maybe.indices], np.nan)
        low, high = (f.reduceat(touching, self._maybe.indptr[:-1]) for f in (np.fmin, np.fmax))
        return Answer(low, high, missing, present, None)


def _overlaps(source, target, cells):
    """The share of each target cell's area that each source cell covers."""
    lon = sum(_shares(source.lon + turn, target.lon) for turn in (-360, 0, 360))
    lat = _shares(np.sin(np.radians(source.lat)), np.sin(np.radians(target.lat)))
    weights = sparse.kron(sparse.csr_array(lat), sparse.csr_array(lon), format="csr")[cells]
    return weights, weights


def _shares(source, target):
    low = np.maximum(target[:-1, None], source[:-1])
    shares = (np.minimum(target[1:, None], source[1:]) - low) / np.diff(target)[:, None]
    return np.where(shares > 1e-10, shares, 0)


def _neighbours(source, target, cells):
    """The source cells that may overlap each target cell, and those that must."""
    middle, inner, outer = (array[cells] for array in target.discs)
    middles, inners, outers = source.discs
    near = KDTree(middles).query_ball_point(middle, outer + outers.max())
    row = np.repeat(np.arange(len(cells)), [len(found) for found in near])
    column = np.concatenate(near).astype(int)
    distance = np.linalg.norm(middle[row] - middles[column], axis=1)
    return (
        sparse.csr_array((1.0 * (distance < reach), (row, column)), (len(cells), len(middles)))
        for reach in (outer[row] + outers[column], inner[row] + inners[column])
    )
