"""Shares out the work of a shard that reads much of a large grid onto a far coarser one.

Many of its cells span several senders, so their sources and weights would all come to its one
broker. Instead it *assigns* runs of its cells to some of the producer's shards, one each. Such a
*regrid worker* plans the run, and pulls and sums it, as if it were a consumer shard. Each cell is
still summed in one place and in one order.
"""

import math
from collections.abc import Collection, Mapping, Sequence

import numpy as np
from msgspec import structs

from gridlink.config.coupling import Coupling
from gridlink.plan.footprint import Footprint
from gridlink.plan.path_choice import value_bytes
from gridlink.plan.registration_set import pack_registrations
from gridlink.plan.schedule import AssemblyPlan, Part, Route, SendTable, ShardSchedule, WorkerPlan
from gridlink.plan.sums.broker_sums import placing
from gridlink.plan.tiling import tiles
from gridlink.regrid.sparse_operator import SparseOperator

SOURCES = 60_000
"""About how many source cells lie under one regrid worker's run, if there are enough."""
FEWEST = 4
"""Fewer regrid workers would only move the load elsewhere."""
COARSER = 8
"""How many source cells a target cell must have on average, for its sum to be worth a hop."""


def eligible(shard: str, consumers: Collection[str], producers: Collection[str]) -> list[str]:
    """The shards that this one may assign cells to. None reads this input on behalf of two."""
    others = sorted(set(producers) - set(consumers))
    return others[sorted(consumers).index(shard) :: len(consumers)]


def assignments(
    coupling: Coupling,
    targets: tiles.Tile,
    producers: Mapping[str, Footprint],
    producer_ranks: int,
    shards: Sequence[str],
) -> dict[str, bytes]:
    """For some of `shards`, their runs of the target cells, in order. Most shards have none.

    Nor has an input with strays, which would take the whole target grid to each regrid worker.
    """
    if len(shards) < FEWEST or coupling.input.strays != "drop":
        return {}
    if not tiles.divisible(coupling, producer_ranks / len(targets)):
        return {}
    loads = tiles.loads(coupling, targets, producers)
    total = sum(load.sum() for load in loads.values())
    if total <= max(2 * tiles.SOURCES, COARSER * sum(map(np.count_nonzero, loads.values()))):
        return {}
    count = min(len(shards), math.ceil(total / SOURCES))
    runs = tiles.runs(coupling, targets, loads, total // count + 1)
    return {
        shards[(2 * k + 1) * len(shards) // (2 * len(runs))]: pack_registrations(run)
        for k, run in enumerate(runs)
    }


def outline(
    coupling: Coupling, worker: str, assignment: bytes, schedule: ShardSchedule
) -> ShardSchedule:
    """What the consumer shard must know of a worker's schedule, whose sums are all made early."""
    rows = {
        rank: [finish.size for finish in part.finishes]
        for rank, part in schedule.parts.items()
        if schedule.senders[rank]
    }
    size = value_bytes(coupling, schedule.tables.values())
    return ShardSchedule(
        False,
        {shard: SendTable(table.needs, [], {}) for shard, table in schedule.tables.items()},
        schedule.parts,
        schedule.uncovered,
        schedule.border,
        workers={worker: WorkerPlan(assignment, rows, len(schedule.tables), size)} if rows else {},
        change=schedule.change,
        refusal=schedule.refusal,
    )


def deliveries_end_to_end(schedule: ShardSchedule) -> SendTable:
    """How a regrid worker makes its bundle, from the deliveries of the ranks that it serves."""
    ranks = [rank for rank, senders in schedule.senders.items() if senders]
    sizes = zip(
        *([finish.size for finish in schedule.parts[r].finishes] for r in ranks), strict=True
    )
    return SendTable(
        {}, [Route(ranks, [*own], SparseOperator.moving(np.arange(sum(own)))) for own in sizes], {}
    )


def assemble(outlines: Sequence[ShardSchedule]) -> ShardSchedule:
    """The shard's schedule, from its regrid workers' outlines in the order of their runs."""
    needs: dict[str, dict[int, set[int]]] = {}
    runs: dict[int, list[list[AssemblyPlan]]] = {}
    for each in outlines:
        for shard, table in each.tables.items():
            for rank, producers in table.needs.items():
                needs.setdefault(shard, {}).setdefault(rank, set()).update(producers)
        for rank, part in each.parts.items():
            runs.setdefault(rank, []).append(part.finishes)
    return ShardSchedule(
        False,
        {
            shard: SendTable({rank: sorted(found[rank]) for rank in sorted(found)}, [], {})
            for shard, found in sorted(needs.items())
        },
        {rank: Part({}, [*map(_chained, zip(*own, strict=True))]) for rank, own in runs.items()},
        sum(each.uncovered for each in outlines),
        sum(each.border for each in outlines),
        workers={name: plan for each in outlines for name, plan in each.workers.items()},
        change=max(each.change for each in outlines),
        refusal=max(each.refusal for each in outlines),
    )


def _chained(finishes: Sequence[AssemblyPlan]) -> AssemblyPlan:
    filled = np.concatenate([np.diff(finish.operator.starts) > 0 for finish in finishes])
    return placing(filled, np.concatenate([finish.cover for finish in finishes]))


def from_workers(schedule: ShardSchedule) -> ShardSchedule:
    """The schedule as a near holder serves it: with the regrid workers for senders."""
    for plan in schedule.workers.values():
        for rank, sizes in plan.rows.items():
            pairs = zip(sizes, schedule.parts[rank].finishes, strict=True)
            if not all(0 <= size <= len(finish.cover) for size, finish in pairs):
                raise ValueError("a regrid worker has more rows than the rank has cells")
    tables = {name: _table(plan.rows) for name, plan in schedule.workers.items()}
    return structs.replace(schedule, tables=tables, workers={})


def _table(counts: dict[int, list[int]]) -> SendTable:
    """Each rank's finished rows, end to end."""
    sizes = np.array(list(counts.values()), np.int32)
    ends = sizes.cumsum(axis=0, dtype=np.int32)
    rows = {
        rank: [np.arange(*span, dtype=np.int32) for span in zip(end - size, end, strict=True)]
        for rank, size, end in zip(counts, sizes, ends, strict=True)
    }
    routes = [Route([], [], SparseOperator.moving(np.arange(count))) for count in ends[-1]]
    return SendTable({rank: [] for rank in counts}, routes, rows)
