"""Packets and bundles from pieces, and a rank's rows from bundles."""

from collections.abc import Mapping, Sequence
from functools import cached_property
from itertools import chain, islice

import numpy as np

from gridlink.config.coupling import Coupling
from gridlink.plan.field_groups import field_groups
from gridlink.plan.schedule import Gathering, RankSchedule, SendTable, ShardSchedule
from gridlink.regrid import _apply, blocks
from gridlink.regrid.blocks import Buffer
from gridlink.regrid.preparation import Preparation
from gridlink.regrid.sparse_operator import Program, SparseOperator

_Call = tuple[Program, list[Buffer]]
_Prepared = dict[tuple[Preparation, int], Buffer]
"""Blocks, by their preparation and the identity of their piece or total."""


class Packer:
    def __init__(self, coupling: Coupling, table: SendTable, of_rows: bool = False) -> None:
        """With `of_rows`, each source is not a piece but rows: one block for each field group."""
        self._routes = list(zip(field_groups(coupling), table.routes, strict=True))
        self._of_rows, self._unbounded = of_rows, table.unbounded
        self.bytes_read = sum(
            s.row_bytes * len(route.operator.sources) for s, route in self._routes
        )
        self.capacity = sum(
            blocks.size_of([pick.width_out for pick in field_group.packing], len(route.operator), 8)
            for field_group, route in self._routes
        )
        self.prepares = any(field_group.preparation for field_group, _ in self._routes)
        self.reads_one_piece = not self.prepares and all(
            len(route.producers) == 1 for _, route in self._routes
        )
        """If so, a put's own pass can run its programs."""

    @cached_property
    def programs(self) -> list[Program]:
        return [
            route.operator.compile(
                route.sizes,
                field_group.passing if self._of_rows else field_group.packing,
                field_group.arithmetic.of_plan(self._unbounded),
                route.unfinished,
            )
            for field_group, route in self._routes
        ]

    def pack(self, pieces: Mapping[int, Buffer]) -> Buffer:
        """Of a reduced input, `pieces` are finished totals. Any that is left out is taken for
        zeros.

        A route that is one whole piece gives that very piece, not a copy.
        """
        return _joined(_apply.combine_each(self.calls(pieces, {})))

    def calls(self, pieces: Mapping[int, Buffer], prepared: _Prepared) -> list[_Call]:
        """One for each block of the bundle."""
        calls, count = [], len(self._routes)
        split = self._of_rows and count > 1
        parts = {rank: blocks.split(rows, count) for rank, rows in pieces.items()} if split else {}
        for k, (field_group, route) in enumerate(self._routes):
            own = {rank: each[k] for rank, each in parts.items()} if split else pieces
            try:
                sources = [*map(own.__getitem__, route.producers)]
            except KeyError:
                like, sizes = (
                    next(iter(own.values())),
                    zip(route.producers, route.sizes, strict=True),
                )
                sources = [own[r] if r in own else blocks.zeros(like, rows) for r, rows in sizes]
                prepared = {}  # The identity of such a block does not last.
            if field_group.preparation and not self._of_rows:
                sources = [
                    _prepare_once(field_group.preparation, each, prepared) for each in sources
                ]
            calls.append((self.programs[k], sources))
        return calls


Order = tuple[Packer, Mapping[int, Buffer]]


def pack_together(orders: Sequence[Order]) -> list[Buffer]:
    """The same bundles as from each packer alone, but pieces that they share are read once."""
    prepared: _Prepared = {}
    groups = [packer.calls(pieces, prepared) for packer, pieces in orders]
    made = iter(_apply.combine_each([*chain.from_iterable(groups)]))
    return [_joined([*islice(made, len(group))]) for group in groups]


def _prepare_once(preparation: Preparation, piece: Buffer, prepared: _Prepared) -> Buffer:
    if (key := (preparation, id(piece))) not in prepared:
        prepared[key] = preparation.apply(piece)
    return prepared[key]


def _joined(made: list[Buffer]) -> Buffer:
    return made[0] if len(made) == 1 else blocks.join(made)


def rank_schedule(schedule: ShardSchedule, rank: int) -> RankSchedule:
    part = schedule.parts[rank]
    field_groups = range(0 if schedule.direct else len(part.finishes))
    return RankSchedule(part, [_gathering(schedule, rank, k) for k in field_groups])


def _gathering(schedule: ShardSchedule, rank: int, k: int) -> Gathering:
    sizes: list[int] = []
    rows = [np.zeros(0, np.int32)]
    for table in (schedule.tables[shard] for shard in schedule.senders[rank]):
        rows.append(sum(sizes) + table.rows[rank][k])
        sizes.append(len(table.routes[k].operator))
    sums, begun = schedule.sums.get((rank, k)), schedule.begun.get((rank, k))
    found = Gathering(sizes, np.concatenate(rows), sums, begun)
    if schedule.parts[rank].finishes[k].size > len(found.rows if sums is None else sums):
        raise ValueError("an inbox has rows that no bundle brings")
    return found


class Unpacker:
    """Makes a rank's delivery, for one that cannot read the bundles themselves."""

    def __init__(self, coupling: Coupling, schedule: ShardSchedule) -> None:
        self._field_groups, self._schedule = field_groups(coupling), schedule
        self._has_trailers = coupling.input.conserves
        self._programs: dict[int, list[Program]] = {}

    def delivery(self, rank: int, bundles: list[Buffer]) -> Buffer:
        """`bundles` are in the order of the rank's senders."""
        if rank not in self._programs:
            self._programs[rank] = [self._compile(rank, k) for k in range(len(self._field_groups))]
        count = len(self._field_groups)
        parts = [blocks.split(bundle, count + self._has_trailers) for bundle in bundles]
        calls = [(each, [part[k] for part in parts]) for k, each in enumerate(self._programs[rank])]
        trailers = [part[count] for part in parts] if self._has_trailers else []
        return _joined(_apply.combine_each(calls) + trailers)

    def _compile(self, rank: int, k: int) -> Program:
        field_group, found = self._field_groups[k], _gathering(self._schedule, rank, k)
        size = self._schedule.parts[rank].finishes[k].size
        operator, begun = found.through(SparseOperator.moving(np.arange(size)))
        arithmetic = field_group.arithmetic.of_plan(self._schedule.parts[rank].unbounded)
        return operator.compile(found.sizes, field_group.passing, arithmetic, begun=begun)
