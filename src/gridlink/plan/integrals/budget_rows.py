"""For `budget`: the rows by which rank 0 learns what was sent, one for each producer rank.

Their weights are the areas of all the source cells. So of a large grid, the consumer plans only
the rows' places, and each producer shard fills in its own.
"""

from collections.abc import Mapping

import numpy as np
from msgspec import structs

from gridlink.config.coupling import Coupling
from gridlink.grids.arrays import Floats, starts_of
from gridlink.grids.cells import Cells
from gridlink.plan.cell_query import BUDGET_RANK, SourceCells
from gridlink.plan.field_groups import FieldGroup, field_groups
from gridlink.plan.schedule import Route, ShardSchedule
from gridlink.plan.sources import Sources
from gridlink.plan.sums.broker_sums import placing
from gridlink.plan.weighting import Weighting
from gridlink.regrid.rows import Rows
from gridlink.regrid.sparse_operator import SparseOperator


def totals(
    coupling: Coupling, field_group: FieldGroup, sources: Sources, wanted: bool
) -> Weighting:
    counted = sources.cells.counted() if wanted else sources.cells.take(slice(0))
    piece = sources.piece[sources.number(counted.index)]
    order = np.argsort(piece, kind="stable")
    counts, weights = np.bincount(piece), _weights(coupling, field_group, counted)
    rows = Rows(starts_of(counts[counts > 0]), counted.index[order], weights[order])
    return Weighting(rows, rows.sums())


def _weights(coupling: Coupling, field_group: FieldGroup, cells: Cells) -> Floats:
    return np.ones(len(cells)) if field_group.extensive else cells.area_by(coupling.input.areas)


def leave_to_producers(
    coupling: Coupling, schedule: ShardSchedule, source_cells: Mapping[str, SourceCells]
) -> None:
    """Makes room for them in a schedule that has none, and in which rank 0 needs every piece."""
    budgets = [k for k, each in enumerate(field_groups(coupling)) if each.budget]
    for shard, table in schedule.tables.items():
        ranks = table.needs[BUDGET_RANK]
        sizes = [source_cells[shard].sizes[rank] for rank in ranks]
        blank = SparseOperator.moving(starts_of(np.array(sizes))[:-1])
        for k in budgets:
            table.routes[k] = Route(ranks, sizes, blank)
            table.rows[BUDGET_RANK][k] = np.arange(len(ranks), dtype=np.int32)
        schedule.tables[shard] = structs.replace(table, blank=tuple(budgets))
    count = sum(len(table.needs[BUDGET_RANK]) for table in schedule.tables.values())
    for k in budgets:
        schedule.parts[BUDGET_RANK].finishes[k] = placing(np.ones(count, bool), np.ones(count))


def own_routes(
    coupling: Coupling, shard: str, source_cells: Mapping[str, SourceCells]
) -> dict[int, Route]:
    """By field group. `source_cells` are all of this shard's, and any that those may repeat."""
    sources, routes = Sources(coupling, source_cells), {}
    sizes = {rank: size for rank, size in sorted(source_cells[shard].sizes.items()) if size}
    counts = sources.senders(False)[sources.piece] == sources.shards.index(shard)
    counts &= ~sources.cells.repeats()[sources.place]
    counted = sources.row[counts] - sources.starts[sources.ranks.index(min(sizes))]
    starts = starts_of(np.array([*sizes.values()]))
    kept = np.bincount(counted, minlength=starts[-1]) > 0
    kept[starts[:-1]] |= ~np.logical_or.reduceat(kept, starts[:-1])  # An empty row would be NaN.
    rows = np.flatnonzero(kept).astype(np.int32)
    ends, moved = np.searchsorted(rows, starts).astype(np.int32), np.zeros(len(sizes), bool)
    for k, field_group in enumerate(field_groups(coupling)):
        if field_group.budget:
            weights, areas = np.zeros(len(rows)), _weights(coupling, field_group, sources.cells)
            weights[np.searchsorted(rows, counted)] = areas[sources.place[counts]]
            routes[k] = Route(
                [*sizes], [*sizes.values()], SparseOperator(ends, rows, weights, moved)
            )
    return routes
