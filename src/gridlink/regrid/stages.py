"""What comes between a consumer's inbox and its sums, for all but a plain weighted sum.

Vectors, second order, extensive fields and negative weights give each entry of a row its own value,
so the sums that follow are the ordinary ones.
"""

import numpy as np
from msgspec import Struct

from gridlink.errors import ConfigError
from gridlink.grids.arrays import Floats, Ints, sums
from gridlink.regrid import _slopes
from gridlink.regrid.blocks import Planes
from gridlink.regrid.sparse_operator import Index

_INVALID_SOURCES = (
    "some sources of this read are invalid, and beside them the input's second-order map would not "
    'conserve. Give the input method = "conservative2" in place of weights, or a map of first '
    "order, or one that masks those cells."
)


class Stencil(Struct, frozen=True, eq=False):
    """`Slopes`, with rows of the inbox for cells. A row that is only a neighbour has none."""

    starts: Index
    neighbours: Index
    gradient: Floats
    corners: Floats
    offsets: Floats
    """For each entry."""


class Turns(Struct, frozen=True, eq=False):
    """The directions of a vector's components, as unit vectors in space."""

    source: Floats
    """(2, 3, rows of the inbox)"""
    target: Floats
    """(2, 3, entries)"""
    rotation: Floats
    """(2, 2, entries): from the source's components to the target's."""

    @classmethod
    def between(cls, source: Floats, target: Floats, sources: Index) -> "Turns":
        """From `Cells.axes` for each row of the inbox and for each entry's target."""
        origin = source[sources]
        rotation = sum(target[:, :, None, k] * origin[:, None, :, k] for k in range(3))
        assert isinstance(rotation, np.ndarray)
        rotation[(origin == target).all(axis=(1, 2))] = np.eye(2)
        return cls(*(np.moveaxis(array, 0, -1).copy() for array in (source, target, rotation)))


class Signed(Struct, frozen=True, eq=False):
    """The rows of a map with negative weights. Those hold only while a row's sources count alike.

    Otherwise the weights that count could sum to nearly 0, and the value have no bound.
    """

    starts: Index
    """Of the entries of each row that has any, and the end of the last."""
    weights: Floats
    by_cell: bool
    """Whether a row will be divided by its whole cell, and not by its counts."""
    weighted: bool
    """Whether counts are covers. Under `by_cell`, valid sources may then count unlike."""
    needs_all_sources: bool = False
    """Whether the map conserves, which without its negative weights it would not."""

    @np.errstate(all="ignore")
    def apply(self, entries: Planes, extremes: bool) -> Planes:
        """In any other row, drops the negative entries and scales the rest to the row's sum."""
        if entries.counts is None or not len(self.weights):
            return entries
        counts = (entries.counts != 0) * 1.0 if extremes else entries.counts
        first, weights = self.starts[:-1], self.weights
        row = np.repeat(np.arange(len(first)), np.diff(self.starts))
        least = np.minimum.reduceat(counts, first, axis=1)
        holds = least == np.maximum.reduceat(counts, first, axis=1)
        if self.by_cell and self.weighted:
            counted = np.array([sums(row, weights * each, len(first)) for each in counts])
            holds |= (least > 0) & (counted > 0)
        if self.needs_all_sources and not holds[:, row[weights < 0]].all():
            raise ConfigError(_INVALID_SOURCES)
        kept = sums(row, weights, len(first)) / sums(row, np.maximum(weights, 0), len(first))
        scale = np.where(holds[:, row], 1, np.where(weights < 0, 0, kept[row]))
        # The kernel weighs an extreme by whether it counts at all, not by how much.
        rescaled = (scale != 0) if extremes and not self.by_cell else scale
        values = np.where(scale == 0, 0, entries.values * rescaled)
        counts = entries.counts
        if extremes:
            counts = np.where(holds[:, row], self._mean_counts(counts, row), counts)
        return Planes(values, counts * scale, entries.steps)

    def _mean_counts(self, counts: Floats, row: Ints) -> Floats:
        """For each entry, its row's, by positive weights. The fraction is then within 0 and 1."""
        first, shares = self.starts[:-1], np.maximum(self.weights, 0)
        least = np.minimum.reduceat(counts, first, axis=1)[:, row]
        more = np.array([sums(row, shares * each, len(first)) for each in counts - least])
        return np.asarray(least + (more / sums(row, shares, len(first)))[:, row])


class Stages(Struct, frozen=True, eq=False):
    sources: Index
    """For each entry, its row of the inbox."""
    stencil: Stencil | None
    turns: Turns | None
    area_ratios: Floats | None = None
    """A factor for each entry's value, as `plan.weighting.Weighting` has it."""
    signed: Signed | None = None
    witnesses: Index | None = None
    """Rows of the inbox whose counts differ if those of any two of a second-order map's sources do.

    Every rank has the same, so all refuse a read or none does.
    """

    def only_copy(self, inbox: Planes) -> bool:
        """Whether each entry would be its source as it stands."""
        parts = inbox.counts, self.stencil, self.turns, self.area_ratios
        return all(part is None for part in parts)

    def apply(self, inbox: Planes, extremes: bool) -> Planes:
        """The values and counts of the entries. Unless `extremes`, a value is a sum over puts."""
        if self.witnesses is not None and inbox.counts is not None:
            counts = inbox.counts[:, self.witnesses]
            if not np.allclose(counts, np.rint(counts[:, :1]), rtol=1e-12, atol=0):
                raise ConfigError(_INVALID_SOURCES)
        if self.turns is not None:
            entries = self._turn(self.turns, _valid_together(inbox))
        else:
            values = inbox.values.take(self.sources, axis=1)
            fitted = inbox
            if extremes and inbox.counts is not None:
                fitted = inbox._replace(counts=(inbox.counts != 0) * float(inbox.steps))
            self._add_slopes(fitted, values)
            entries = Planes(values, self._counts(inbox), inbox.steps)
        if self.signed is not None:
            entries = self.signed.apply(entries, extremes)
        if self.area_ratios is None:
            return entries
        return entries._replace(values=entries.values * self.area_ratios)

    def _counts(self, inbox: Planes) -> Floats | None:
        return None if inbox.counts is None else inbox.counts.take(self.sources, axis=1)

    def _add_slopes(self, inbox: Planes, values: Floats) -> None:
        if (s := self.stencil) is not None:
            _slopes.add(
                inbox.values, inbox.counts, s.starts, s.neighbours, s.gradient, s.corners,
                self.sources, s.offsets, values, inbox.steps,
            )  # fmt: skip

    @np.errstate(all="ignore")  # An unmasked NaN or infinity is data.
    def _turn(self, turns: Turns, inbox: Planes) -> Planes:
        u, v = np.split(inbox.values.take(self.sources, axis=1), 2)
        turned = turns.rotation[:, 0, None] * u + turns.rotation[:, 1, None] * v
        if self.stencil is not None:
            # Slopes are taken in space, where a smooth flow is smooth across the poles too.
            u, v = np.split(inbox.values, 2)
            counts = None if inbox.counts is None else inbox.counts[: len(u)]
            for axis in range(3):
                change = np.zeros(turned.shape[1:])
                along = turns.source[0, axis] * u + turns.source[1, axis] * v
                self._add_slopes(Planes(along, counts, inbox.steps), change)
                turned += turns.target[:, axis, None] * change
        return Planes(np.concatenate(turned), self._counts(inbox), inbox.steps)


@np.errstate(all="ignore")
def _valid_together(inbox: Planes) -> Planes:
    """A vector is valid only as often as both its components are."""
    if inbox.counts is None:
        return inbox
    counts = np.tile(np.minimum(*np.split(inbox.counts, 2)), (2, 1))
    scaled = np.where(counts == 0, 0, inbox.values / inbox.counts * counts)
    return Planes(np.where(counts == inbox.counts, inbox.values, scaled), counts, inbox.steps)
