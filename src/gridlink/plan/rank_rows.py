"""Splits a producer shard's send tables in two: rows that a rank makes, and bundles of those.

A rank that finishes its own target cells does so while its fields are in cache, on its own core,
and its broker then reads a small part of the bytes. The bundles are the same either way.
"""

from collections.abc import Sequence

import numpy as np

from gridlink.config.coupling import Coupling
from gridlink.grids.arrays import Bools, Ints, distinct, starts_of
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
    halves = [_split_field_group(ranks, sizes, of_field_group) for of_field_group in routes]
    before = after = 0
    for field_group, whole, (own, _) in zip(field_groups(coupling), routes, halves, strict=True):
        before += field_group.row_bytes * sum(len(route.operator.sources) for route in whole)
        after += field_group.row_bytes * sum(len(route.operator) for route in own)
    if not ranks or before < GAIN * after or before - after < LEAST_BYTES * len(ranks):
        return {}, [None] * len(tables)
    by_rank = {
        rank: SendTable({}, [own[k] for own, _ in halves], {}) for k, rank in enumerate(ranks)
    }
    return by_rank, [SendTable({}, [rest[k] for _, rest in halves], {}) for k in range(len(tables))]


class _Located:
    """A route's entries, by the place of their rank in the shard and their row in its piece."""

    def __init__(self, ranks: list[int], route: Route) -> None:
        self.route, operator = route, route.operator
        starts = starts_of(np.array(route.sizes, np.int64))
        piece = np.searchsorted(starts, operator.sources, "right") - 1
        self.owner: Ints = np.searchsorted(ranks, route.producers)[piece].astype(np.int64)
        self.operator = operator.reading(operator.sources - starts[piece])
        counts = np.diff(operator.starts)
        self.first: Ints = self.owner[np.minimum(operator.starts[:-1], len(piece) - 1)]
        strangers = np.append(0, np.cumsum(self.owner != np.repeat(self.first, counts)))
        self.own: Bools = (np.diff(strangers[operator.starts]) == 0) & (counts > 0)
        """For each row: can one rank make it? A running total's count could not be passed on."""
        if route.unfinished is not None:
            self.own &= ~route.unfinished
        self.shared: Bools = np.repeat(~self.own, counts)
        """For each entry: is it of a row that the broker makes?"""


def _split_field_group(
    ranks: list[int], sizes: dict[int, int], routes: list[Route]
) -> tuple[list[Route], list[Route]]:
    """A rank's rows are those that it finishes, route by route, and then its cells of the
    others."""
    located = [_Located(ranks, route) for route in routes]
    # Where among its rank's rows each finished row will be, and each cell that the broker needs.
    places = [np.zeros(len(each.operator), np.int64) for each in located]
    cells = [np.zeros(len(each.owner), np.int64) for each in located]
    own = []
    for k, rank in enumerate(ranks):
        operators, count = [], 0
        for each, place in zip(located, places, strict=True):
            rows = np.flatnonzero(each.own & (each.first == k))
            place[rows], count = count + np.arange(len(rows)), count + len(rows)
            operators.append(each.operator.take(rows))
        entries = [each.shared & (each.owner == k) for each in located]
        wanted = [each.operator.sources[its] for each, its in zip(located, entries, strict=True)]
        raw = distinct(np.concatenate(wanted).astype(np.int64))
        for cell, its, sources in zip(cells, entries, wanted, strict=True):
            cell[its] = count + np.searchsorted(raw, sources)
        operator = SparseOperator.chained([*operators, SparseOperator.moving(raw)])
        own.append(Route([rank], [sizes[rank]], operator))

    rest = []
    for each, place, cell in zip(located, places, cells, strict=True):
        route = each.route
        used = np.searchsorted(ranks, route.producers).astype(np.int64)
        lengths = [len(own[k].operator) for k in used]
        starts = np.zeros(len(ranks), np.int64)
        starts[used] = starts_of(np.array(lengths, np.int64))[:-1]
        moves = SparseOperator.moving((starts[each.first] + place)[each.own])
        sums = each.operator.reading(starts[each.owner] + cell).take(np.flatnonzero(~each.own))
        order = np.argsort(np.argsort(~each.own, kind="stable"))
        operator = moves.followed_by(sums).take(order)
        rest.append(Route(route.producers, lengths, operator, route.unfinished))
    return own, rest
