"""Planning, as one task for each coupling and consumer shard: `query`, `answer`, then `build`."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec import structs

from gridlink.config.coupling import Coupling
from gridlink.config.spec import Method
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Ints, distinct
from gridlink.grids.batches import for_each
from gridlink.grids.cells import Cells
from gridlink.plan import path_choice
from gridlink.plan.cell_query import (
    BUDGET_RANK,
    Query,
    SourceCells,
    answer,
    query,
    target_cells,
    target_shares,
)
from gridlink.plan.field_groups import FieldGroup, field_groups
from gridlink.plan.integrals import budget_rows
from gridlink.plan.integrals.columns import areas_once, conserving
from gridlink.plan.onto_points import refuse_on_points
from gridlink.plan.registration import LocalCells, Registration, as_owned
from gridlink.plan.repeats import closes_seam
from gridlink.plan.routing import Inbox, Router
from gridlink.plan.schedule import AssemblyPlan, Columns, Part, SendTable, ShardSchedule
from gridlink.plan.sources import Sources
from gridlink.plan.vectors_and_totals import refuse_doubts
from gridlink.plan.weighting import Weighting, budget_areas, may_snap, weighting
from gridlink.regrid.alignment import closed
from gridlink.regrid.sparse_operator import SparseOperator
from gridlink.regrid.weights import rounding_for

__all__ = ["Query", "SourceCells", "answer", "build", "query"]


class _Demand(NamedTuple):
    """One field group's router, and the cells that each consumer rank wants of it."""

    field_group: FieldGroup
    router: Router
    cells: dict[int, Ints]
    columns: dict[str, Columns] | None = None


def build(
    coupling: Coupling,
    targets: Mapping[int, Registration],
    source_cells: Mapping[str, SourceCells],
    cores: float = np.inf,
    excused: list[ConfigError] | None = None,
    fellows: Mapping[int, Registration] = {},
    diameters: tuple[float, float] = (1, 1),
    members: int = 1,
) -> ShardSchedule:
    """For a total, `fellows` must include the consumer's ranks whose cells touch these ranks'.

    `diameters` are as `footprint.diameters` gives them, and the same for every shard. `members` is
    the size of the run's ensemble.
    """
    shares = target_shares(coupling, targets)
    target, places = target_cells(shares)
    if target.are_points:
        refuse_on_points(coupling)
    if not source_cells:
        parts = {rank: _empty_part(coupling, share) for rank, share in shares.items()}
        return ShardSchedule(False, {}, parts, int(target.mask.sum()))
    sources = Sources(coupling, source_cells)
    demands = _demands(coupling, sources, target, shares, places, excused, fellows, diameters)

    has_budget = coupling.input.budget and BUDGET_RANK in shares
    lacks_budget = has_budget and len(sources) < sum(sources.sizes)
    direct = not lacks_budget and path_choice.may_be_direct(coupling)
    direct = direct and path_choice.is_direct(coupling, _traffic(demands, sources), cores, members)
    by_field_group, borders = zip(
        *(_inboxes(each, sources, direct) for each in demands), strict=True
    )
    inboxes = {rank: [each[rank] for each in by_field_group] for rank in shares}
    routers = [demand.router for demand in demands]
    columns = [demand.columns for demand in demands if demand.columns]
    for rank, mine in inboxes.items():
        conserves = columns and any(len(inbox.pieces) for inbox in mine)
        if conserves or (lacks_budget and rank == BUDGET_RANK):  # An integral is of every piece.
            mine[0] = mine[0]._replace(pieces=np.flatnonzero(sources.sizes))

    tables = _tables(routers, inboxes, sources, direct=False)

    def part_of(rank: int) -> Part:
        lanes = _tables(routers, {rank: inboxes[rank]}, sources, direct=True) if direct else {}
        return Part(
            {sources.ranks[piece]: lane for piece, lane in lanes.items()},
            [inbox.finish for inbox in inboxes[rank]],
            budget_areas(coupling, shares[rank]),
        )

    parts = dict(zip(inboxes, for_each(part_of, inboxes), strict=True))
    bare = np.logical_or.reduce([d.router.counts == 0 for d in demands if not d.field_group.budget])
    schedule = ShardSchedule(
        direct,
        {sources.shards[shard]: table for shard, table in tables.items()},
        parts,
        uncovered=int((bare & target.mask).sum()),
        border=sum(borders),
        columns={shard: [each[shard] for each in columns] for shard in sources.shards if columns},
    )
    if lacks_budget:
        budget_rows.leave_to_producers(coupling, schedule, source_cells)
    return schedule


def _demands(
    coupling: Coupling,
    sources: Sources,
    target: Cells,
    shares: dict[int, LocalCells],
    cells: dict[int, Ints],
    excused: list[ConfigError] | None,
    fellows: Mapping[int, Registration],
    diameters: tuple[float, float],
) -> list[_Demand]:
    known: dict[tuple[Method, bool, bool, bool, bool], Weighting] = {}
    demands, ring, share = [], target, shares[min(shares)]
    rounding = rounding_for(sources.cells, target, diameters) * may_snap(coupling.input)
    if closes_seam(coupling):
        others = (each.grids[coupling.input.grid] for each in fellows.values())
        around = target if target.rectilinear else as_owned([*others, *shares.values()])
        ring = closed(target, around)

    def weigh(coupling: Coupling, field_group: FieldGroup) -> Weighting:
        goal = ring if field_group.extensive else target
        return weighting(coupling, field_group, sources.cells, goal, share, rounding, excused)

    for field_group in field_groups(coupling):
        if field_group.budget:
            is_ours = BUDGET_RANK in shares and len(sources) == sum(sources.sizes)
            totals = budget_rows.totals(coupling, field_group, sources, is_ours)
            wanted = {rank: np.arange(len(totals.rows) * (rank == BUDGET_RANK)) for rank in shares}
            demands.append(
                _Demand(field_group, Router(field_group, sources, target, totals), wanted)
            )
            continue
        by_map_and_cover = field_group.weighted and bool(coupling.input.weights)
        kind = (
            field_group.method,
            field_group.extensive,
            field_group.per_area,
            field_group.filled,
            by_map_and_cover,
        )
        try:
            if kind not in known:
                known[kind] = weigh(coupling, field_group)
            weights, columns = known[kind], None
            refuse_doubts(coupling, field_group.fields, weights.rows, sources.cells, target)
            if field_group.conserved:
                areas = areas_once(coupling, target, shares, cells, fellows)
                weights, columns = conserving(
                    coupling, field_group, weights, weigh, sources, target, areas
                )
        except ConfigError as error:
            raise ConfigError(f"input {coupling.key}: {error}") from None
        router = Router(field_group, sources, target, weights)
        demands.append(_Demand(field_group, router, cells, columns))
    return demands


def _traffic(demands: list[_Demand], sources: Sources) -> path_choice.Traffic:
    """A producer's other consumer shards are unknown here, and are taken to be like this one."""
    pieces = len(sources.ranks)
    talks = np.zeros((len(demands[0].cells), pieces), bool)
    used, size = np.zeros(len(sources), bool), 0
    for field_group, router, cells, _ in demands:
        for row, mine in zip(talks, cells.values(), strict=True):
            numbers = router.cells_used(mine)
            row[sources.piece[numbers]] = used[numbers] = True
            row[router.witnessed] = len(numbers) > 0
        size += field_group.row_bytes * int(used.sum())
    shares = np.bincount(sources.piece[used], minlength=pieces) / np.maximum(sources.sizes, 1)
    lanes_out = max(talks.sum(axis=0).max(), talks.sum() / max(shares.sum(), 1e-9))
    return path_choice.Traffic(
        int(talks.any(axis=1).sum()), int(talks.sum(axis=1).max()), float(lanes_out), size
    )


def _inboxes(demand: _Demand, sources: Sources, direct: bool) -> tuple[dict[int, Inbox], int]:
    """Each rank's inbox, and the border cells of all. A bundle's choices hold for all its ranks."""
    _, router, cells, _ = demand
    senders = sources.senders(direct)

    def route(group: list[int]) -> tuple[dict[int, Inbox], int]:
        wanted = distinct(np.concatenate([cells[rank] for rank in group]))
        finished = np.zeros(len(router.counts), bool)
        finished[wanted], border = router.choose(wanted, senders)
        found = for_each(lambda rank: router.inbox(cells[rank], finished[cells[rank]]), group)
        return dict(zip(group, found, strict=True)), border

    routed = for_each(route, [[rank] for rank in cells] if direct else [list(cells)])
    inboxes = {rank: inbox for found, _ in routed for rank, inbox in found.items()}
    return inboxes, sum(border for _, border in routed)


def _tables(
    routers: list[Router], inboxes: dict[int, list[Inbox]], sources: Sources, direct: bool
) -> dict[int, SendTable]:
    """The table of each sender that has rows in these inboxes."""
    sender_of_piece = sources.senders(direct)
    needs: dict[int, dict[int, list[int]]] = {}
    for rank, mine in inboxes.items():
        pieces = distinct(np.concatenate([inbox.pieces for inbox in mine]))
        for piece, sender in zip(pieces.tolist(), sender_of_piece[pieces].tolist(), strict=True):
            needs.setdefault(sender, {}).setdefault(rank, []).append(sources.ranks[piece])

    senders = sorted(needs)
    tables = {each: SendTable(needs[each], [], {r: [] for r in needs[each]}) for each in senders}
    spans = np.searchsorted(sender_of_piece, np.add.outer(senders, [0, 1]))
    for k, router in enumerate(routers if senders else ()):
        keys = distinct(np.concatenate([mine[k].keys for mine in inboxes.values()]))
        bounds = router.bounds(keys, spans)
        for table, (begin, end) in zip(tables.values(), bounds, strict=True):
            table.routes.append(router.route(keys[begin:end]))
        for rank, mine in inboxes.items():
            places = np.searchsorted(keys, mine[k].keys).astype(np.int32)
            own = router.bounds(mine[k].keys, spans)
            for table, (first, _), (begin, end) in zip(tables.values(), bounds, own, strict=True):
                if rank in table.rows:
                    table.rows[rank].append(places[begin:end] - first)
    return tables


def _empty_part(coupling: Coupling, share: LocalCells) -> Part:
    """For a rank whose cells no source reaches."""
    finishes = []
    for field_group in field_groups(coupling):
        count = 0 if field_group.budget else share.places.size
        operator = structs.replace(
            SparseOperator.moving([]),
            starts=np.zeros(count + 1, np.int32),
            moved=np.zeros(count, bool),
        )
        finishes.append(AssemblyPlan(0, operator, np.zeros(count)))
    return Part({}, finishes, budget_areas(coupling, share))
