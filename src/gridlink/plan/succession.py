"""How today's plan differs from the one that an earlier release stored for the same cells."""

from collections.abc import Iterable, Mapping

import numpy as np
from msgspec.structs import replace

from gridlink.config.coupling import Coupling
from gridlink.grids import edges
from gridlink.grids.arrays import Ints, distinct, starts_of
from gridlink.grids.cells import Cells
from gridlink.plan import codec
from gridlink.plan.field_groups import field_groups
from gridlink.plan.schedule import Change, SendTable, ShardSchedule
from gridlink.plan.weighting import may_snap
from gridlink.regrid.alignment import closed
from gridlink.regrid.weights import weights

Needs = dict[int, set[int]]
"""For each consumer rank that needs anything, the producer ranks."""


def change(old: ShardSchedule, new: ShardSchedule) -> Change:
    if _without_notes(old) == _without_notes(new):
        return Change.NONE
    return Change.CELLS if reads_other_cells([old], [new]) else Change.WEIGHTS


def _without_notes(schedule: ShardSchedule) -> bytes:
    return codec.encode(replace(schedule.with_fault(""), change=Change.NONE, refusal=""))


def moves_edges(coupling: Coupling, source: Cells, target: Cells) -> bool:
    """Whether today's weights differ from those of the edges as given, as in revision 2."""
    rounding = edges.LAST_BIT * may_snap(coupling.input)
    for group in () if coupling.input.weights else field_groups(coupling):
        is_closed = group.extensive or coupling.input.strays == "nearest"
        ring = closed(target, target) if is_closed else target
        given = weights(group.method, source, target, not group.extensive, rounding=0)
        moved = weights(group.method, source, ring, not is_closed, rounding)
        if codec.encode(given) != codec.encode(moved):
            return True
    return False


def reads_other_cells(olds: Iterable[ShardSchedule], news: Iterable[ShardSchedule]) -> bool:
    """Whether some consumer rank has a source cell that it did not have."""
    had = _source_cells(olds)
    return not all(np.isin(own, had.get(r, [])).all() for r, own in _source_cells(news).items())


def needs_in(tables: Iterable[SendTable]) -> Needs:
    needs: Needs = {}
    for table in tables:
        for rank, producers in table.needs.items():
            needs.setdefault(rank, set()).update(producers)
    return needs


def needs_of_all(*plans: Mapping[str, SendTable]) -> dict[str, SendTable]:
    """By producer shard, tables that have only needs."""
    shards = sorted(set[str]().union(*plans))
    found = {shard: needs_in(plan[shard] for plan in plans if shard in plan) for shard in shards}
    return {
        shard: SendTable({rank: sorted(needs[rank]) for rank in sorted(needs)}, [], {})
        for shard, needs in found.items()
    }


def _source_cells(schedules: Iterable[ShardSchedule]) -> dict[int, Ints]:
    """By consumer rank. A cell's number has its producer rank above its row of that one's piece."""
    found: dict[int, list[Ints]] = {}
    for table in (table for schedule in schedules for table in schedule.tables.values()):
        for rank, rows in table.rows.items():
            for k, (whole, own) in enumerate(zip(table.routes, rows, strict=True)):
                sources = distinct(whole.operator.take(own).sources.astype(np.int64))
                if k in table.blank and len(own):
                    sources = np.arange(sum(whole.sizes))
                starts = starts_of(np.array(whole.sizes, np.int64))
                piece = np.searchsorted(starts, sources, "right") - 1
                producers = np.array(whole.producers, np.int64)[piece]
                found.setdefault(rank, []).append(producers << 32 | sources - starts[piece])
    return {rank: np.concatenate(cells) for rank, cells in found.items()}
