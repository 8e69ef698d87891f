"""Splits a producer shard's send tables in two: rows that a rank makes, and bundles of those.

A rank that finishes its own target cells does so while its fields are in cache, on its own core,
and its broker then reads a small part of the bytes. The bundles are the same either way.
"""

from collections.abc import Sequence
from functools import partial

import numpy as np

from gridlink.config.coupling import Coupling
from gridlink.grids.arrays import distinct, starts_of
from gridlink.plan.field_groups import field_groups
from gridlink.plan.schedule import Route, SendTable
from gridlink.regrid.sparse_operator import SparseOperator

GAIN = 2
"""How many times fewer values the broker must have to read."""
LEAST_BYTES = 16 << 10
"""That a rank's rows must spare it, on average."""


def applies(coupling: Coupling) -> bool:
    """Whether its rows are plain sums of one put's values, as wide on the wire as in the piece."""
    plain = (not (each.budget or each.preparation) for each in field_groups(coupling))
    return not coupling.reduced and all(plain)


def split(
    coupling: Coupling, tables: Sequence[SendTable]
) -> tuple[dict[int, SendTable], list[SendTable | None]]:
    """Each rank's table, and the tables that make the bundles from its rows; if that pays."""
    routes = [[table.routes[k] for table in tables] for k in range(len(field_groups(coupling)))]
    sizes = {
        rank: size
        for table in tables
        for route in table.routes
        for rank, size in zip(route.producers, route.sizes, strict=True)
    }
    ranks = sorted(sizes)
    if not ranks:
        return {}, [None] * len(tables)
    halves = [_Split(ranks, sizes, of_field_group) for of_field_group in routes]
    before = after = 0
    for field_group, whole, half in zip(field_groups(coupling), routes, halves, strict=True):
        before += field_group.row_bytes * sum(len(route.operator.sources) for route in whole)
        after += field_group.row_bytes * sum(len(route.operator) for route in half.own)
    if before < GAIN * after or before - after < LEAST_BYTES * len(ranks):
        return {}, [None] * len(tables)
    table = partial(SendTable, {}, rows={}, unbounded=tables[0].unbounded)
    by_rank = {rank: table([half.own[k] for half in halves]) for k, rank in enumerate(ranks)}
    return by_rank, [table([half.rest(k) for half in halves]) for k in range(len(tables))]


class _Split:
    """One field group's routes, end to end, since a dense schedule has hundreds of small ones.

    A rank's rows are those that it finishes, route by route, and then its cells of the others.
    """

    def __init__(self, ranks: list[int], sizes: dict[int, int], routes: list[Route]) -> None:
        self._routes = routes
        self._first_row = starts_of(np.array([len(route.operator) for route in routes]))
        whole = SparseOperator.chained([route.operator for route in routes])
        counts = np.diff(whole.starts)
        # A source is one rank's piece, as one route reads it.
        source_rank = np.searchsorted(ranks, [r for route in routes for r in route.producers])
        source_start = starts_of(np.array([n for route in routes for n in route.sizes], np.int64))
        sources_of_route = np.array([len(route.producers) for route in routes])
        first_source = starts_of(sources_of_route)[:-1]
        entries_of_route = np.diff(whole.starts[self._first_row])
        cell = whole.sources + np.repeat(source_start[first_source], entries_of_route)
        source = np.searchsorted(source_start, cell, "right") - 1
        whole, owner = whole.reading(cell - source_start[source]), source_rank[source]

        lead = np.append(source, 0)[whole.starts[:-1]]
        strangers = np.append(0, np.cumsum(source != np.repeat(lead, counts)))
        is_own = (np.diff(strangers[whole.starts]) == 0) & (counts > 0)
        for route, first in zip(routes, self._first_row, strict=False):
            if route.unfinished is not None:  # A running total's count could not be passed on.
                is_own[first : first + len(route.operator)] &= ~route.unfinished
        finished, shared = np.flatnonzero(is_own), np.flatnonzero(np.repeat(~is_own, counts))
        finisher, sharer = source_rank[lead[finished]], owner[shared]

        # Where among its rank's rows each finished row will be, and each cell for the broker.
        place, cell = np.zeros(len(finished), np.int64), np.zeros(len(source), np.int64)
        self.own: list[Route] = []
        for k, rank in enumerate(ranks):
            rows, entries = finished[its := finisher == k], shared[sharer == k]
            raw = distinct(wanted := whole.sources[entries].astype(np.int64))
            place[its] = np.arange(len(rows))
            cell[entries] = len(rows) + np.searchsorted(raw, wanted)
            operator = whole.take(rows).followed_by(SparseOperator.moving(raw))
            self.own.append(Route([rank], [sizes[rank]], operator))

        self._lengths = {own.producers[0]: len(own.operator) for own in self.own}
        start = starts_of(np.array([*self._lengths.values()])[source_rank])
        start = start[:-1] - np.repeat(start[first_source], sources_of_route)
        moves = SparseOperator.moving(start[lead[finished]] + place)
        sums = whole.reading(start[source] + cell).take(np.flatnonzero(~is_own))
        self._rest = moves.followed_by(sums).take(np.argsort(np.argsort(~is_own, kind="stable")))

    def rest(self, k: int) -> Route:
        """What makes the kth route's rows from those of its ranks."""
        route, rest, (first, end) = self._routes[k], self._rest, self._first_row[k : k + 2]
        starts = rest.starts[first : end + 1]
        entries = slice(starts[0], starts[-1])
        operator = SparseOperator(
            starts - starts[0], rest.sources[entries], rest.weights[entries], rest.moved[first:end]
        )
        lengths = [self._lengths[rank] for rank in route.producers]
        return Route(route.producers, lengths, operator, route.unfinished)
