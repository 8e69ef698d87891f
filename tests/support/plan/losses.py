"""The search for strays as the brokers make it, driven in one process."""

from contextlib import nullcontext

import numpy as np
import pytest

from gridlink import ConfigError, Grid
from gridlink.config.spec import ComponentSpec
from gridlink.grids.cells import Cells
from gridlink.plan import loss_search as search
from gridlink.plan import planner
from gridlink.plan.footprint import footprint
from gridlink.plan.losses.question import may_lose
from gridlink.plan.registration import register
from tests.support.plan.exchange import Side, carried, dealt


def refusal(coupling, source, target, cells=None, halos=None, searched=("",)):
    """What the ranks with these cells would be told. Each is in a shard of its own.

    Unless the cells are given, it is checked that several splits and `gridlink check` agree.
    With nothing `searched`, the ranks register what those of 0.7.0 did.
    """
    if not may_lose(coupling):
        return ""
    if cells is None:
        splits = dealt(target, 1), dealt(target, 3), dealt(target, 3, 1)
        found = [refusal(coupling, source, target, each) for each in splits]
        with pytest.raises(ConfigError) if found[0] else nullcontext():
            search.refuse_losses(coupling, source.cells(), target.cells())
        assert len({*map(bool, found)}) == 1
        return found[0]
    producer = ComponentSpec(ranks=2, outputs={"out": coupling.output})
    a = Side(producer, source, dealt(source, 2), 1)
    spec = ComponentSpec(ranks=len(cells), inputs={"in": coupling.input})
    grids = target if isinstance(target, list) else [target] * len(cells)
    ranks = {
        rank: carried(register(spec, {"": grid}, {"": own}, {"": halo}, rank, searched=searched))
        for rank, (grid, own, halo) in enumerate(
            zip(grids, cells, halos or [None] * len(cells), strict=True)
        )
    }
    footprints = {str(rank): footprint(spec, {rank: each}) for rank, each in ranks.items()}

    def of_shard(rank):
        targets = search.Targets.of(coupling, {rank: ranks[rank]})
        queries = search.queries(coupling, targets, a.footprints).items()
        parts = [
            planner.answer(coupling, carried(query), a.shards[n]).cells for n, query in queries
        ]
        if not parts:
            return ""
        found = search.suspects(coupling, targets, Cells.merge(parts))
        around = {rank, *map(int, search.shards_around(coupling, found, footprints))}
        fellows = search.Targets.of(coupling, {each: ranks[each] for each in around})
        return search.refusal(coupling, found, fellows.unmasked)

    def of_unseen(rank):
        whole = search.Targets.of(coupling, ranks)
        if not search.may_lack_cells(coupling, {rank: ranks[rank]}, is_first=rank == 0):
            return ""
        is_whole = not search.lacks_cells(whole)
        return "" if is_whole else search.refusal_of_unseen(coupling, whole, source.cells())

    return max(of_shard(rank) or of_unseen(rank) for rank in ranks)


def mesh(is_sea, west=0, south=-90, size=15):
    """A list of polygons that has only the sea's cells of a lattice."""
    rows, columns = np.nonzero(is_sea)
    lon, lat = columns[:, None] + [0, 1, 1, 0], rows[:, None] + [0, 0, 1, 1]
    return Grid.polygons(west + size * lon, south + size * lat)
