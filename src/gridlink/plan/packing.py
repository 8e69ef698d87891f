"""Packets and bundles from pieces, and each rank's delivery from bundles.

A bundle for all of a table's consumer ranks has each row once. A bundle for only some of them, as
a lagging or restarted rank asks for, is their packets end to end.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from gridlink.config.coupling import Coupling
from gridlink.plan.pieces import weigh
from gridlink.plan.schedule import Intake, Route, Table
from gridlink.plan.strands import Strand, strands
from gridlink.regrid import _apply, blocks
from gridlink.regrid.blocks import Buffer
from gridlink.regrid.recipe import Program, Recipe

_PROGRAMS_FOR_EACH_RANK = 4


def _receivers(table: Table, ranks: Sequence[int] | None) -> Sequence[int | None]:
    """Whose packets a bundle holds, in order. None stands for all ranks at once."""
    if ranks is None or table.needs.keys() <= set(ranks):
        return (None,)
    return sorted(table.needs.keys() & ranks)


class _Step(NamedTuple):
    program: Program
    producers: list[int]
    weighing: bytes
    """The strand's sources, if pieces must first be weighted by a fraction field."""


class Packer:
    def __init__(self, coupling: Coupling, table: Table) -> None:
        self._strands = strands(coupling)
        self._reduced = coupling.reduced
        self._table = table
        self._steps: dict[int | None, list[_Step]] = {}

    def pack(self, pieces: Mapping[int, Buffer], ranks: Sequence[int] | None = None) -> Buffer:
        """The bundle for `ranks`, or for all. Of a reduced input, `pieces` are finished totals."""
        packed = []
        for rank in _receivers(self._table, ranks):
            for program, producers, weighing in self._steps.get(rank) or self._compile(rank):
                sources = [pieces[producer] for producer in producers]
                if weighing:
                    sources = [weigh(weighing, piece) for piece in sources]
                packed.append(_apply.combine(program, sources))
        return blocks.join(packed)

    def _compile(self, rank: int | None) -> list[_Step]:
        routes = self._table.routes
        if rank is not None:
            routes = list(map(Route.take, routes, self._table.rows[rank]))
        steps = self._steps[rank] = [
            _Step(
                route.recipe.compile(route.sizes, strand.packing, strand.arithmetic),
                route.producers,
                strand.sources if strand.weighted and not self._reduced else b"",
            )
            for strand, route in zip(self._strands, routes, strict=True)
        ]
        return steps


class Tray:
    """The bundles of one read at a consumer shard. It refers to them, and copies nothing early."""

    def __init__(self, coupling: Coupling, intake: Intake) -> None:
        self._strands = strands(coupling)
        self._intake = intake
        self._blocks: dict[tuple[str, int | None], list[Buffer]] = {}

    def add(self, shard: str, ranks: Sequence[int] | None, bundle: Buffer) -> None:
        receivers, each = _receivers(self._intake.tables[shard], ranks), len(self._strands)
        found = blocks.split(bundle, each * len(receivers))
        for k, rank in enumerate(receivers):
            self._blocks[shard, rank] = found[k * each : (k + 1) * each]

    def take(self, rank: int) -> Buffer:
        """The rank's inbox, once every table that it needs has been added for it."""
        held = self._blocks
        keys = tuple(
            (shard, None) if (shard, None) in held else (shard, rank)
            for shard, table in self._intake.tables.items()
            if rank in table.needs
        )
        programs = self._intake.programs.get((rank, keys)) or self._compile(rank, keys)
        return blocks.join(
            [
                _apply.combine(program, [held[key][k] for key in keys])
                for k, program in enumerate(programs)
            ]
        )

    def _compile(self, rank: int, keys: tuple[tuple[str, int | None], ...]) -> list[Program]:
        known = self._intake.programs
        if len(known) >= _PROGRAMS_FOR_EACH_RANK * len(self._intake.parts):
            known.clear()
        tables = [(self._intake.tables[shard], receiver is None) for shard, receiver in keys]
        programs = [_gather(tables, rank, k, strand) for k, strand in enumerate(self._strands)]
        known[rank, keys] = programs
        return programs


def _gather(tables: list[tuple[Table, bool]], rank: int, k: int, strand: Strand) -> Program:
    sizes: list[int] = []
    sources = [np.zeros(0, np.int32)]
    for table, for_all in tables:
        rows = table.rows[rank][k]
        sources.append(sum(sizes) + (rows if for_all else np.arange(len(rows), dtype=np.int32)))
        sizes.append(len(table.routes[k].recipe) if for_all else len(rows))
    return Recipe.moving(np.concatenate(sources)).compile(sizes, strand.passing, strand.arithmetic)
