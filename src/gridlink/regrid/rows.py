"""Weights, as one sparse row for each target cell."""

import numpy as np
from msgspec import Struct

from gridlink.grids.arrays import Bools, Floats, Ints, starts_of


class Slopes(Struct, frozen=True, eq=False):
    """How second order finds the slope of a field f in each source cell that its rows use.

    In cell s the slope is g = Σ gradient[k] * (f[neighbours[k]] - f[s]), over its range of k. The
    limiter shrinks g until f[s] + g · corner lies within the values of s and its neighbours, at
    every corner. A row's entry then stands for f[s] + g · offset.
    """

    cells: Ints
    """Global source indices, ascending."""
    starts: Ints
    neighbours: Ints
    """Global source indices, ascending for each cell."""
    gradient: Floats
    """(neighbours, 2)"""
    corners: Floats
    """(cells, corners, 2). Every offset in a cell is within the hull of its corners."""


class Rows(Struct, frozen=True, eq=False):
    """Row i, for the i-th target cell given, is the entries from starts[i] to starts[i + 1].

    Masked targets have empty rows, and masked or repeated sources never appear. A row's sum is the
    share of its cell that is covered, and the cell's value is Σ weight * value over that sum.
    """

    starts: Ints
    sources: Ints
    """Global source indices, ascending within a row."""
    weights: Floats
    offsets: Floats | None = None
    """For second order, (entries, 2): from the source's centroid to the overlap's."""
    slopes: Slopes | None = None

    def __len__(self) -> int:
        return len(self.starts) - 1

    def targets(self) -> Ints:
        """The row of each entry."""
        return np.repeat(np.arange(len(self)), np.diff(self.starts))

    def sums(self) -> Floats:
        return np.bincount(self.targets(), self.weights, len(self)).astype(np.float64)

    def scattered(self, mask: Bools) -> "Rows":
        """These rows where `mask` is true, and empty ones between."""
        counts = np.zeros(len(mask), np.int64)
        counts[mask] = np.diff(self.starts)
        return Rows(starts_of(counts), self.sources, self.weights, self.offsets, self.slopes)


def collect(count: int, target: Ints, source: Ints, weight: Floats) -> Rows:
    """Rows from entries in any order. Entries for the same pair of cells are added, in order."""
    order = np.argsort(target * (source.max(initial=0) + 1) + source, kind="stable")
    target, source = target[order], source[order]
    first = (np.diff(target, prepend=-1) != 0) | (np.diff(source, prepend=-1) != 0)
    total = np.bincount(np.cumsum(first) - 1, weight[order]).astype(np.float64)
    return Rows(starts_of(np.bincount(target[first], minlength=count)), source[first], total)
