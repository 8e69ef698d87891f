"""Where a put's parts lie in its slot: the piece, the rows for each plan, and its record."""

from collections.abc import Iterable
from itertools import accumulate
from typing import Any, NamedTuple

from gridlink.config.times.periods import Interval, Period
from gridlink.regrid.blocks import Buffer, padded
from gridlink.regrid.sparse_operator import Program
from gridlink.wire.segment import RankSegment

_RECORD, _FOR_EACH_NAME = 256, 96
"""Room for a put's record in its slot, and for each set of rows that it names."""


class RowPlan(NamedTuple):
    """What the near holder would rather have than the piece, for one coupling."""

    plan: int
    every: Period
    lag: Interval
    capacity: int
    programs: list[Program]


class SlotLayout:
    def __init__(self, piece: int, row_plans: Iterable[RowPlan]) -> None:
        """A page costs nothing until it is written, so slots have room for rows from the start."""
        self._piece, self.row_plans = piece, list(row_plans)
        capacities = (rows.capacity for rows in self.row_plans)
        *self.row_starts, self.extent = accumulate(capacities, initial=piece)
        needed = self.extent + _RECORD + _FOR_EACH_NAME * (len(self.row_plans) + 2)
        self.size = padded(max(needed, piece + piece // 2))

    def views(self, segment: RankSegment, slot: int) -> tuple[Buffer, list[tuple[Any, ...]]]:
        """The memory for the piece, and the order for each plan's rows."""
        view, places = segment.memory.view, zip(self.row_plans, self.row_starts, strict=True)
        orders = [(view(slot + at, rows.capacity), *rows.programs) for rows, at in places]
        return view(slot, self._piece), orders
