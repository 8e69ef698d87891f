"""Lets a producer shard begin a sum that the consumer's broker ends, where that saves many rows.

A sum is taken in the order of its terms. If the first few lie in one shard, that shard can send
their running total in place of them, and the broker goes on from there. These are the very same
additions, so the cell has the same bits. The total of a mean takes two more rows, for the range of
its terms, within which the mean must stay.
"""

from typing import NamedTuple

import numpy as np
from msgspec import structs

from gridlink.config.coupling import Coupling
from gridlink.grids.arrays import Bools, Floats, Ints, distinct, starts_of
from gridlink.plan.field_groups import field_groups
from gridlink.plan.schedule import Route, ShardSchedule
from gridlink.regrid.sparse_operator import Arithmetic, SparseOperator

_WORTH = 0.85
"""The largest share of a field group's rows that may be left."""


def begun_early(coupling: Coupling, schedule: ShardSchedule) -> ShardSchedule:
    """For a schedule that `summed_early` has made. A running total needs all of a float64."""
    for k, field_group in enumerate(field_groups(coupling)):
        wide = all(pick.width_out == 8 for pick in field_group.packing)
        summed = any((rank, k) in schedule.sums for rank in schedule.parts)
        if wide and summed and not field_group.arithmetic.extreme:
            unbounded = any(part.unbounded for part in schedule.parts.values())
            schedule = _begin(schedule, k, field_group.arithmetic.of_plan(unbounded))
    return schedule


class _Rows:
    """The rows of one field group of all the tables, end to end."""

    def __init__(self, schedule: ShardSchedule, k: int) -> None:
        self.routes = [table.routes[k] for table in schedule.tables.values()]
        sizes = np.array([len(route.operator) for route in self.routes])
        self.starts = starts_of(sizes)
        self.table = np.repeat(np.arange(len(sizes), dtype=np.int32), sizes)
        self.raw = np.concatenate([route.operator.moved for route in self.routes])
        placed = list(zip(schedule.tables.values(), self.starts.tolist(), strict=False))
        self.inboxes = {
            rank: np.concatenate([t.rows[rank][k] + at for t, at in placed if rank in t.needs])
            for rank, senders in schedule.senders.items()
            if senders
        }


class _Beginnings(NamedTuple):
    """Of one rank's sums."""

    sums: SparseOperator
    """Its sources are among the `_Rows`."""
    early: Bools
    """For each term, whether a producer shard adds it."""
    lengths: Ints
    """For each sum, how many of its terms that is: none, or more than `width`."""
    width: int
    """The rows that a running total takes."""

    @classmethod
    def of(cls, sums: SparseOperator, rows: _Rows, width: int) -> "_Beginnings":
        firsts, counts = sums.starts[:-1], np.diff(sums.starts)
        table = rows.table[sums.sources]
        apart = ~rows.raw[sums.sources] | (table != np.repeat(table[firsts], counts))
        breaks = np.cumsum(apart, dtype=np.int32)
        early = breaks == np.repeat(breaks[firsts] - apart[firsts], counts)
        lengths = np.add.reduceat(early, firsts, dtype=np.int64)
        lengths[lengths <= width] = 0
        return cls(sums, early & np.repeat(lengths > 0, counts), lengths, width)

    def totals(self) -> SparseOperator:
        """The rows of each sum that is begun. Only the first of them has terms."""
        counts = np.outer(self.lengths[self.lengths > 0], np.arange(self.width) == 0)
        starts = starts_of(counts.ravel()).astype(np.int32)
        sources, weights = self.sums.sources[self.early], self.sums.weights[self.early]
        return SparseOperator(starts, sources, weights, np.zeros(len(starts) - 1, bool))

    def rest(self, first_total: int) -> SparseOperator:
        """The sums that go on from the totals, which are rows from `first_total` on."""
        sums, begun = self.sums, self.lengths > 0
        sources, weights, left = sums.sources.copy(), sums.weights.copy(), ~self.early
        firsts = np.add.outer(sums.starts[:-1][begun], np.arange(self.width)).ravel()
        sources[firsts] = first_total + np.arange(len(firsts))
        weights[firsts], left[firsts] = 1, True
        starts = starts_of(left.astype(np.int64))[sums.starts].astype(np.int32)
        return SparseOperator(starts, sources[left], weights[left], sums.moved)

    def counted(self, steps: int) -> Floats:
        """What the kernel would have counted by the end of each total, all being valid; or NaN."""
        counted = np.where(self.lengths > 0, 0.0, np.nan)
        owners = np.repeat(np.arange(len(counted)), self.lengths)
        np.add.at(counted, owners, self.sums.weights[self.early] * steps)
        return counted


def _begin(schedule: ShardSchedule, k: int, arithmetic: Arithmetic) -> ShardSchedule:
    rows, width = _Rows(schedule, k), arithmetic.rows_of_a_total
    kept = np.zeros(len(rows.raw), bool)
    found: dict[int, _Beginnings] = {}
    for rank, inbox in rows.inboxes.items():
        if sums := schedule.sums.get((rank, k)):
            found[rank] = own = _Beginnings.of(sums.reading(inbox[sums.sources]), rows, width)
            inbox = own.sums.sources[~own.early]
        kept[inbox] = True
    firsts = width * starts_of(np.array([np.count_nonzero(own.lengths) for own in found.values()]))
    if kept.sum() + firsts[-1] > _WORTH * len(kept):
        return schedule

    # The totals are numbered after the old rows, and each table gets its own after those it keeps.
    totals = SparseOperator.chained([own.totals() for own in found.values()])
    table = np.append(
        rows.table, rows.table[totals.sources[totals.starts[:-1:width]]].repeat(width)
    )
    order = np.flatnonzero(np.append(kept, np.ones(len(totals), bool)))
    order = order[np.argsort(table[order], kind="stable")]
    place = np.zeros(len(table), np.int64)
    place[order] = np.arange(len(order))
    bounds = np.searchsorted(table[order], np.arange(len(rows.routes) + 1))

    inboxes = {rank: place[inbox] for rank, inbox in rows.inboxes.items()}
    all_sums, begun = dict(schedule.sums), dict(schedule.begun)
    for (rank, own), first in zip(found.items(), firsts.tolist(), strict=False):
        rest = own.rest(len(kept) + first)
        sources = place[rest.sources]
        inboxes[rank] = inbox = distinct(sources)
        all_sums[rank, k] = rest.reading(np.searchsorted(inbox, sources))
        begun[rank, k] = own.counted(arithmetic.steps)
    edges = np.arange(len(bounds))
    cuts = {r: np.searchsorted(table[order[inbox]], edges).tolist() for r, inbox in inboxes.items()}

    tables = {}
    for at, (shard, old) in enumerate(schedule.tables.items()):
        chosen, routes, own_rows = order[bounds[at] : bounds[at + 1]], list(old.routes), {}
        own_totals = totals.take(chosen[chosen >= len(kept)] - len(kept))
        routes[k] = _route(
            routes[k],
            chosen[chosen < len(kept)] - rows.starts[at],
            own_totals.reading(own_totals.sources - rows.starts[at]),
        )
        for rank in old.needs:
            own_rows[rank] = list(old.rows[rank])
            inbox = inboxes[rank][cuts[rank][at] : cuts[rank][at + 1]]
            own_rows[rank][k] = (inbox - bounds[at]).astype(np.int32)
        tables[shard] = structs.replace(old, routes=routes, rows=own_rows)
    return structs.replace(schedule, tables=tables, sums=all_sums, begun=begun)


def _route(old: Route, kept: Ints, totals: SparseOperator) -> Route:
    """These rows of the old route, and then totals of its raw rows."""
    totals = totals.reading(old.operator.sources[old.operator.starts[totals.sources]])
    operator = old.operator.take(kept).followed_by(totals)
    return Route(old.producers, old.sizes, operator, np.arange(len(operator)) >= len(kept))
