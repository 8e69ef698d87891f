"""The schedule of one coupling for one consumer shard. No process holds more of it than that.

A *row* on the wire is either a raw source cell or a target cell that the producer's side finished.
A consumer rank's *inbox* is its rows in order of producer shard and rank: the same rows, whether
they come as one packet from each lane or as one delivery from its broker.
"""

from collections.abc import Mapping
from enum import IntEnum
from functools import cached_property
from typing import Any, TypeVar

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace
from numpy.typing import NDArray

from gridlink.grids.arrays import Bools, Floats, Ints, starts_of
from gridlink.regrid.sparse_operator import Index, SparseOperator
from gridlink.regrid.stages import Stages

_Key = TypeVar("_Key")


class Route(Struct, frozen=True, eq=False, omit_defaults=True):
    """How one field group's rows are made from the pieces of some producer ranks."""

    producers: list[int]
    sizes: list[int]
    """The rows of each one's piece."""
    operator: SparseOperator = field(name="recipe")
    unfinished: Bools | None = None
    """For each row: is it a running total? Only `beginning` sets it, on loading."""

    def take(self, rows: NDArray[Any]) -> "Route":
        """The route of just these rows, which reads only the pieces that they need."""
        operator = self.operator.take(rows)
        unfinished = None if self.unfinished is None else self.unfinished[rows]
        if len(self.sizes) == 1 and len(operator.sources):  # As on every direct lane.
            return Route([*self.producers], [*self.sizes], operator, unfinished)
        sizes = np.array(self.sizes, np.int64)
        starts = starts_of(sizes)
        piece = np.searchsorted(starts, operator.sources, "right") - 1
        used = np.bincount(piece, minlength=len(sizes)) > 0
        skipped = np.cumsum(sizes * ~used)
        return Route(
            [self.producers[k] for k in np.flatnonzero(used)],
            sizes[used].tolist(),
            operator.reading(operator.sources - skipped[piece]),
            unfinished,
        )


class SendTable(Struct, frozen=True, eq=False, omit_defaults=True):
    """What one producer shard, or in a lane one rank, sends. Each row is in it once."""

    needs: dict[int, list[int]]
    """For each consumer rank that needs anything, the producer ranks."""
    routes: list[Route]
    """For each field group."""
    rows: dict[int, list[Index]]
    """For each consumer rank and field group, its rows of the route."""
    blank: tuple[int, ...] = ()
    """The budgets' routes that the producer shard is to fill in. They will read every row."""
    unbounded: bool = False
    """As in `Part`."""


class AssemblyPlan(Struct, frozen=True, eq=False):
    """How a consumer rank makes one field group's fields from its inbox."""

    size: int
    """The rows of the inbox."""
    operator: SparseOperator = field(name="recipe")
    """One row for each of the rank's positions."""
    cover: Floats
    """For each position, its fraction when every source is valid."""
    stages: Stages | None = None

    def __post_init__(self) -> None:
        """`size` may come off the wire, and with stages it says how much memory a rank takes."""
        if stages := self.stages:
            neighbours = len(stages.stencil.neighbours) if stages.stencil else 0
            witnesses = 0 if stages.witnesses is None else len(stages.witnesses)
            if self.size > len(stages.sources) + neighbours + witnesses:
                raise ValueError("an inbox has rows that nothing reads")


class Part(Struct, frozen=True, eq=False, omit_defaults=True):
    """One consumer rank's part of the schedule."""

    lanes: dict[int, SendTable]
    """By producer rank. Empty unless packets go directly."""
    finishes: list[AssemblyPlan]
    """For each field group."""
    areas: Floats | None = None
    """For a budget: each position's area, or 0 if this rank does not own it."""
    fault: str = ""
    """What is wrong with the weights of an input that an earlier release began."""
    plain_bearings: bool = False
    """Its reads are those of a release that blended directions as numbers. Loading sets it."""
    unbounded: bool = False
    """Its reads are those of a release whose round-off could pass a bound. Loading sets it."""


class Gathering(Struct, frozen=True, eq=False):
    """Where one field group of a rank's inbox lies in its senders' bundles."""

    sizes: list[int]
    """The rows of each bundle."""
    rows: Index
    """Of the bundles, laid end to end."""
    sums: SparseOperator | None
    """If the inbox is not those rows but sums of them, as `ShardSchedule.sums` has it."""
    begun: Floats | None

    def through(self, operator: SparseOperator) -> tuple[SparseOperator, Floats | None]:
        """An operator that reads the inbox, made to read the bundles; and which of its sums are
        begun.

        An inbox of sums is read only by moving each of its rows once, in order.
        """
        begun = None
        if self.sums is not None:
            filled = np.diff(operator.starts) > 0
            starts = self.sums.starts[starts_of(filled.astype(np.int64))]
            moved = np.zeros(len(filled), bool)
            moved[filled] = self.sums.moved
            operator = SparseOperator(starts, self.sums.sources, self.sums.weights, moved)
            if self.begun is not None:
                begun = np.full(len(filled), np.nan)
                begun[filled] = self.begun
        return operator.reading(self.rows[operator.sources]), begun


class RankSchedule(Struct, frozen=True, eq=False):
    """What a consumer rank is told at its first get."""

    part: Part
    gatherings: list[Gathering]
    """For each field group, unless packets go directly."""
    reads: tuple[int, int] | None = None
    """If the input has several plans: the first time that this serves, and the first after that
    which it does not."""
    will_have_sources: bool = False
    """Whether a plan of later reads gives the rank sources."""


class WorkerPlan(Struct, frozen=True, eq=False):
    """What one regrid worker does for a consumer shard."""

    assignment: bytes = field(name="commission")
    """The ranks' registrations, with only the regrid worker's run of their cells."""
    rows: dict[int, list[int]]
    """For each consumer rank that needs anything, the finished rows of each field group."""
    bundles: int
    """How many the regrid worker takes in for each read."""
    size: int
    """The bytes of the values in those."""


class Columns(Struct, frozen=True, eq=False):
    """What some of a producer shard's cells add to the integrals of a conserved field group."""

    cells: Ints
    """Ascending. Each has its producer rank above its row of that one's piece."""
    digits: Floats
    """(2, digits, cells): the weights by the conservative map, and by the field group's own."""
    signed: Bools
    """Whether a cell is in a row with negative weights."""


class Change(IntEnum):
    """How a plan differs from the one that it takes over from, if any."""

    NONE = 0
    WEIGHTS = 1
    CELLS = 2
    """Some rank also has a source cell that it did not have."""


class ShardSchedule(Struct, frozen=True, eq=False, dict=True, omit_defaults=True):
    direct: bool
    tables: dict[str, SendTable]
    """By producer shard."""
    parts: dict[int, Part]
    """By consumer rank."""
    uncovered: int
    """Unmasked target cells that no source covers and nothing fills: missing at every step."""
    border: int = 0
    """Source cells that travel because a target cell spans several senders."""
    sums: dict[tuple[int, int], SparseOperator] = {}
    """By rank and field group: what the broker makes of an inbox. Only `broker_sums` sets it, on
    loading."""
    begun: dict[tuple[int, int], Floats] = {}
    """For sums that go on from running totals, as `SparseOperator.compile` takes it. From
    `beginning`."""
    workers: dict[str, WorkerPlan] = field(default_factory=dict, name="deputies")
    """If there are any, all rows come from them, in this order, and `tables` have only needs."""
    change: Change = Change.NONE
    refusal: str = ""
    """Why it must serve no read. It was made so that an earlier plan can finish its own."""
    columns: dict[str, list[Columns]] = {}
    """By producer shard and conserved field group."""

    @property
    def fault(self) -> str:
        return max((part.fault for part in self.parts.values()), default="")

    def with_fault(self, fault: str) -> "ShardSchedule":
        return replace(self, parts={r: replace(p, fault=fault) for r, p in self.parts.items()})

    def with_plain_bearings(self) -> "ShardSchedule":
        parts = {rank: replace(part, plain_bearings=True) for rank, part in self.parts.items()}
        return replace(self, parts=parts)

    def without_bounds(self) -> "ShardSchedule":
        def marked(tables: Mapping[_Key, SendTable]) -> dict[_Key, SendTable]:
            return {key: replace(table, unbounded=True) for key, table in tables.items()}

        parts = {
            r: replace(p, lanes=marked(p.lanes), unbounded=True) for r, p in self.parts.items()
        }
        return replace(self, tables=marked(self.tables), parts=parts)

    @property
    def has_sums(self) -> bool:
        """Whether any cell may have several sources."""
        operators = [route.operator for table in self.tables.values() for route in table.routes]
        operators += [finish.operator for part in self.parts.values() for finish in part.finishes]
        return bool(self.workers) or any((np.diff(each.starts) > 1).any() for each in operators)

    @cached_property
    def senders(self) -> dict[int, tuple[str, ...]]:
        """For each consumer rank, the producer shards that it needs."""
        return {
            rank: tuple(shard for shard, table in self.tables.items() if rank in table.needs)
            for rank in self.parts
        }
