"""Joins the schedules of a shard's tiles into the shard's own.

Each table gets its tiles' rows end to end. A raw cell that two tiles need so travels twice.
"""

from collections.abc import Sequence

import numpy as np

from gridlink.grids.arrays import Ints, spread, starts_of
from gridlink.plan.schedule import AssemblyPlan, Part, Route, SendTable, ShardSchedule
from gridlink.regrid.sparse_operator import SparseOperator


def splice(tiles: Sequence[ShardSchedule]) -> ShardSchedule:
    """The tiles are emptied on the way, so that the schedule is never in memory twice."""
    shards = sorted({shard for tile in tiles for shard in tile.tables})
    parts = {}
    for rank in sorted({rank for tile in tiles for rank in tile.parts}):
        own = [tile for tile in tiles if rank in tile.parts]
        field_groups = zip(*(tile.parts.pop(rank).finishes for tile in own), strict=True)
        finishes = [
            _finish(each, np.array([_sizes(tile, shards, rank, k) for tile in own], np.int64))
            for k, each in enumerate(field_groups)
        ]
        parts[rank] = Part({}, finishes)
    tables = {
        shard: _table([tile.tables.pop(shard) for tile in tiles if shard in tile.tables])
        for shard in shards
    }
    uncovered, border = sum(t.uncovered for t in tiles), sum(t.border for t in tiles)
    return ShardSchedule(False, tables, parts, uncovered, border)


def _sizes(tile: ShardSchedule, shards: list[str], rank: int, field_group: int) -> list[int]:
    """How many rows of the rank's inbox come from each shard."""
    found = (
        tile.tables[shard].rows.get(rank) if shard in tile.tables else None for shard in shards
    )
    return [len(rows[field_group]) if rows else 0 for rows in found]


def _finish(finishes: Sequence[AssemblyPlan], sizes: Ints) -> AssemblyPlan:
    """`sizes` is by tile and shard. The whole inbox is in order of shard, and then of tile."""
    firsts = starts_of(sizes.T.ravel())[:-1].reshape(sizes.T.shape).T
    operators = []
    for finish, counts, first in zip(finishes, sizes, firsts, strict=True):
        shard, step = spread(counts)
        operators.append(finish.operator.reading((first[shard] + step)[finish.operator.sources]))
    cover = np.concatenate([finish.cover for finish in finishes])
    return AssemblyPlan(int(sizes.sum()), SparseOperator.chained(operators), cover)


def _table(tables: Sequence[SendTable]) -> SendTable:
    field_groups = range(len(tables[0].routes))
    firsts = [
        starts_of(np.array([len(t.routes[k].operator) for t in tables])) for k in field_groups
    ]
    whole = SendTable({}, [_route([table.routes[k] for table in tables]) for k in field_groups], {})
    for rank in sorted({rank for table in tables for rank in table.needs}):
        own = {at: table for at, table in enumerate(tables) if rank in table.needs}
        whole.needs[rank] = sorted({p for table in own.values() for p in table.needs[rank]})
        whole.rows[rank] = [
            np.concatenate([table.rows[rank][k] + int(firsts[k][at]) for at, table in own.items()])
            for k in field_groups
        ]
    return whole


def _route(routes: Sequence[Route]) -> Route:
    size_of = {p: n for route in routes for p, n in zip(route.producers, route.sizes, strict=True)}
    producers = sorted(size_of)
    sizes = [size_of[producer] for producer in producers]
    starts = starts_of(np.array(sizes, np.int64))
    operators = []
    for route in routes:
        own, sources = starts_of(np.array(route.sizes, np.int64))[:-1], route.operator.sources
        shifts = starts[np.searchsorted(producers, route.producers)] - own
        piece = np.searchsorted(own, sources, "right") - 1
        operators.append(route.operator.reading(sources + shifts[piece]))
    return Route(producers, sizes, SparseOperator.chained(operators))
