"""For one field group: which cells are finished at which end, and so which rows travel.

Each target cell is summed in one place, in the order of its row of weights. A *sender* (a producer
rank, or for bundles its whole shard) finishes the cells that lie wholly in it, if that makes fewer
rows than their sources would. The sources of all other cells travel raw.

A *key* names a row on the wire. Keys sort by piece, then raw cells by number, then finished cells.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridlink.grids.arrays import Bools, Floats, Ints, distinct, locate, spread, starts_of
from gridlink.grids.cells import Cells
from gridlink.plan.field_groups import FieldGroup
from gridlink.plan.schedule import AssemblyPlan, Route
from gridlink.plan.sources import Sources
from gridlink.plan.weighting import Weighting
from gridlink.regrid.sparse_operator import SparseOperator
from gridlink.regrid.stages import Signed, Stages, Stencil, Turns


class Inbox(NamedTuple):
    keys: Ints
    """Ascending."""
    pieces: Ints
    """Those that its rows are made from, ascending."""
    finish: AssemblyPlan


class Router:
    """Routes one field group's weights. Target cells go by their places in the shard's set of
    them."""

    def __init__(
        self, field_group: FieldGroup, sources: Sources, target: Cells, weighting: Weighting
    ):
        rows, self._cover, self._area_ratios, sloped = weighting
        self._field_group, self._sources, self._target, self._rows = (
            field_group,
            sources,
            target,
            rows,
        )
        self._witnesses = _witnesses(sources, sloped)
        self._span = len(sources) + len(rows) + len(self._witnesses) + 1
        self.counts = np.diff(rows.starts)
        has_negatives = sloped is not None or bool((rows.weights < 0).any())
        has_negatives |= field_group.method == "patch"  # in some shard, and all must sum alike
        is_plain = rows.as_written and field_group.arithmetic.by_cell
        self._signed = has_negatives and not (field_group.budget or is_plain)
        self._staged = field_group.staged or self._signed or self._area_ratios is not None

        # A cell with one source takes its value as it is: no rounding, and no arithmetic.
        weights = rows.weights.copy()
        alone = np.flatnonzero(self.counts == 1)
        if not field_group.arithmetic.by_cell:
            weights[rows.starts[alone]] = 1
        moved = np.zeros(len(rows), bool)
        if not (field_group.weighted or field_group.budget) and (
            field_group.arithmetic.steps == 1 or field_group.arithmetic.extreme
        ):
            moved[alone] = weights[rows.starts[alone]] == 1
        numbers = sources.number(rows.sources).astype(np.int32)
        self._operator = SparseOperator(rows.starts.astype(np.int32), numbers, weights, moved)

        # The first and last piece of each cell. Shards are ranges of pieces, so these decide both.
        self._low, self._high = np.zeros((2, len(rows)), np.int64)
        pieces, filled = sources.piece[numbers], self.counts > 0
        self._low[filled] = np.minimum.reduceat(pieces, rows.starts[:-1][filled])
        self._high[filled] = np.maximum.reduceat(pieces, rows.starts[:-1][filled])

    @property
    def witnessed(self) -> Ints:
        """The piece of each witness."""
        return self._sources.piece[self._witnesses.sources[self._witnesses.starts[:-1]]]

    def cells_used(self, cells: Ints) -> Ints:
        """The numbers of the sources of these cells."""
        return self._distinct(
            self._operator.sources[self._operator.entries(cells)].astype(np.int64)
        )

    def choose(self, cells: Ints, sender_of_piece: Ints) -> tuple[Bools, int]:
        """Which of these distinct cells their senders finish, and the number of border cells."""
        sender = sender_of_piece[self._low[cells]]
        whole = (sender == sender_of_piece[self._high[cells]]) & (self.counts[cells] > 0)
        border = self.cells_used(cells[~whole])
        if self._staged or self._field_group.budget:
            return whole & self._field_group.budget, len(border)
        inner = self.cells_used(cells[whole])
        inner = inner[~locate(border, inner)[1]]
        senders = len(sender_of_piece)
        raw = np.bincount(sender_of_piece[self._sources.piece[inner]], minlength=senders)
        pays = np.bincount(sender[whole], minlength=senders) < raw
        return whole & pays[sender], len(border)

    def inbox(self, cells: Ints, finished: Bools) -> Inbox:
        """For a rank with these cells at its positions, of which these come finished."""
        if self._staged:
            return self._staged_inbox(cells)
        own = self._operator.take(cells[~finished])
        raw = self._raw_keys(own.sources.astype(np.int64))
        done = self._low[cells[finished]] * self._span + len(self._sources) + cells[finished]
        keys = distinct(np.append(raw, done))
        both = own.reading(np.searchsorted(keys, raw))
        if len(done):
            both = both.followed_by(SparseOperator.moving(np.searchsorted(keys, done)))
            both = both.take(_interleaved(finished))
        pieces = self._pieces_of(self._operator.sources[self._operator.entries(cells)])
        return Inbox(keys, pieces, AssemblyPlan(len(keys), both, self._cover[cells]))

    def route(self, keys: Ints) -> Route:
        """How the rows with these keys are made from the pieces."""
        sources = self._sources
        item = keys % self._span
        finished = item >= len(sources)
        sums = self._witnesses or self._operator  # Beside witnesses, no row comes finished.
        done = sums.take(item[finished] - len(sources))
        both = SparseOperator.moving(item[~finished]).followed_by(done)
        pieces = sources.piece[both.sources]
        own = slice(pieces.min(), pieces.max() + 1) if len(pieces) else slice(0, 0)
        rows = sources.row[both.sources] - sources.starts[own.start]
        whole = Route(sources.ranks[own], sources.sizes[own], both.reading(rows))
        return whole.take(_interleaved(finished))

    def bounds(self, keys: Ints, spans: Ints) -> list[list[int]]:
        """For each span of pieces, where among these ascending keys its own begin and end."""
        found: list[list[int]] = np.searchsorted(keys, spans * self._span).tolist()
        return found

    def _pieces_of(self, numbers: NDArray[Any]) -> Ints:
        return np.flatnonzero(np.bincount(self._sources.piece[numbers]))

    def _raw_keys(self, numbers: Ints) -> Ints:
        return self._sources.piece[numbers] * self._span + numbers

    def _distinct(self, numbers: Ints) -> Ints:
        if 8 * len(numbers) < len(self._sources):
            return distinct(numbers)
        seen = np.zeros(len(self._sources), bool)
        seen[numbers] = True
        return np.flatnonzero(seen)

    def _staged_inbox(self, cells: Ints) -> Inbox:
        own, entries = self._operator.take(cells), self._operator.entries(cells)
        numbers, stencil, turns = self.cells_used(cells), None, None
        if self._rows.offsets is not None:
            numbers, stencil = self._stencil(numbers, self._rows.offsets[entries])
        rows = np.searchsorted(numbers, own.sources).astype(np.int32)
        if self._field_group.vector:
            source = _axes(self._sources.cells, self._sources.place[numbers])
            target = np.repeat(_axes(self._target, cells), self.counts[cells], axis=0)
            turns = Turns.between(source, target, rows)
        keys, witnesses = self._raw_keys(numbers), None
        if self._witnesses and len(numbers):
            raw, items = keys, len(self._sources) + np.arange(len(self._witnesses))
            heard = self.witnessed * self._span + items
            keys = np.sort(np.append(raw, heard))
            rows, witnesses = (
                np.searchsorted(keys, k).astype(np.int32) for k in (raw[rows], heard)
            )
        operator = own.reading(np.arange(len(rows)))
        ratios = None if self._area_ratios is None else self._area_ratios[entries]
        signed = None
        if self._signed:
            by_cell, weighted = self._field_group.arithmetic.by_cell, self._field_group.weighted
            starts = np.unique(own.starts)
            signed = Signed(starts, own.weights, by_cell, weighted, bool(self._witnesses))
        stages = Stages(rows, stencil, turns, ratios, signed, witnesses)
        finish = AssemblyPlan(len(keys), operator, self._cover[cells], stages)
        return Inbox(keys, distinct(keys // self._span), finish)

    def _stencil(self, used: Ints, offsets: Floats) -> tuple[Ints, Stencil]:
        """The used cells with their neighbours, and how slopes are taken among them."""
        slopes, sources = self._rows.slopes, self._sources
        assert slopes is not None
        place, sloped = locate(slopes.cells, sources.cells.index[sources.place[used]])
        used_here, place = used[sloped], place[sloped]
        lengths = slopes.starts[place + 1] - slopes.starts[place]
        cell, step = spread(lengths)
        links = slopes.starts[place][cell] + step
        neighbours = sources.number(slopes.neighbours[links])
        numbers = self._distinct(np.append(used, neighbours))
        rows = np.searchsorted(numbers, used_here)
        counts = np.zeros(len(numbers), np.int64)
        corners = np.zeros((len(numbers), *slopes.corners.shape[1:]))
        counts[rows], corners[rows] = lengths, slopes.corners[place]
        starts, near = starts_of(counts), np.searchsorted(numbers, neighbours)
        return numbers, Stencil(
            starts.astype(np.int32), near.astype(np.int32), slopes.gradient[links], corners, offsets
        )


def _witnesses(sources: Sources, cells: Ints | None) -> SparseOperator:
    """For each piece that has any of these cells, a row whose count tells if they count alike.

    The weights are irregular, so that a mean of unlike counts is no whole number.
    """
    if cells is None:
        return SparseOperator.moving([])
    numbers = np.sort(sources.number(cells)).astype(np.int32)
    starts = distinct(starts_of(np.bincount(sources.piece[numbers]))).astype(np.int32)
    weights = np.random.default_rng(0).uniform(1, 2, len(numbers))
    return SparseOperator(starts, numbers, weights, np.zeros(len(starts) - 1, bool))


def _interleaved(second: Bools) -> Ints:
    """For rows that were split in two lists, now end to end: where each one went."""
    later = np.cumsum(second)
    return np.where(second, len(second) - second.sum() + later - 1, np.arange(len(second)) - later)


def _axes(cells: Cells, places: Ints) -> Floats:
    ascending = distinct(places)
    return cells.take(ascending).axes()[np.searchsorted(ascending, places)]
