"""Weights, as one sparse row for each target cell."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from gridlink.grids.arrays import Bools, Floats, Ints, starts_of, sums
from gridlink.grids.batches import for_each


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
    as_written: bool = False
    """Whether they are plain weighted sums, which need no care for their negative weights."""

    def __len__(self) -> int:
        return len(self.starts) - 1

    def targets(self) -> Ints:
        """The row of each entry."""
        return np.repeat(np.arange(len(self)), np.diff(self.starts))

    def sums(self) -> Floats:
        return sums(self.targets(), self.weights, len(self))

    def scattered(self, mask: Bools) -> "Rows":
        """These rows where `mask` is true, and empty ones between."""
        counts = np.zeros(len(mask), np.int64)
        counts[mask] = np.diff(self.starts)
        return Rows(starts_of(counts), self.sources, self.weights, self.offsets, self.slopes)


def collect(
    count: int, target: Ints, source: Ints, weight: Floats, offsets: Floats | None = None
) -> Rows:
    """Rows from entries in any order. Entries for the same pair of cells are added, in order."""
    pair = target * (source.max(initial=0) + 1) + source
    order = np.argsort(pair, kind="stable")
    first = np.diff(pair[order], prepend=-1) != 0
    if first.all():
        starts = starts_of(np.bincount(target, minlength=count))
        return Rows(
            starts, source[order], weight[order], None if offsets is None else offsets[order]
        )
    kept, entry = order[first], np.cumsum(first) - 1
    if offsets is not None:
        offsets = np.stack([sums(entry, part[order], len(kept)) for part in offsets.T], axis=1)
    starts = starts_of(np.bincount(target[kept], minlength=count))
    return Rows(starts, source[kept], sums(entry, weight[order], len(kept)), offsets)


def combine(count: int, parts: Sequence[tuple[Ints, Rows]]) -> Rows:
    """Joins parts of rows end to end. Each part comes with its rows' places, ascending."""
    if len(parts) == 1 and len(parts[0][1]) == count:
        return parts[0][1]
    lengths, before = np.zeros(count, np.int64), []
    for targets, rows in parts:
        before.append(lengths[targets])
        lengths[targets] += np.diff(rows.starts)
    starts, offsets = starts_of(lengths), parts[0][1].offsets
    size = starts[-1]
    offsets = None if offsets is None else np.empty((size, offsets.shape[1]))
    whole = Rows(starts, np.empty(size, np.int64), np.empty(size), offsets)

    def place(number: int) -> None:
        targets, rows = parts[number]
        shift = starts[targets] + before[number] - rows.starts[:-1]
        at = np.repeat(shift, np.diff(rows.starts)) + np.arange(len(rows.sources))
        whole.sources[at], whole.weights[at] = rows.sources, rows.weights
        if offsets is not None:
            offsets[at] = rows.offsets

    for_each(place, range(len(parts)))
    return whole
