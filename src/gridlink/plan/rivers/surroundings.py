"""The cells of other shards that a consumer shard needs, to know which strays are its own.

It needs those near its own, and the rims of the shards that border its catchment. The nearest cell
to a point outside a shard lies in that shard's rim. From a point inside, the way here crosses the
rim, so some cell of the rim is nearer than ours. Either way, the cells inside change nothing.
"""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import structs

from gridlink.config.coupling import Coupling
from gridlink.config.spec import EARTH_RADIUS
from gridlink.grids.cells import Cells
from gridlink.plan.footprint import COARSE, Footprint, expand
from gridlink.plan.registration import Registration, squeeze
from gridlink.plan.rivers.catchment import across, distances, nearest_to, within

_FINE = 360

Ranks = Mapping[int, Registration]


def spread_degrees(coupling: Coupling) -> float:
    return math.degrees((coupling.input.spread or 0) / EARTH_RADIUS)


def rivals(coupling: Coupling, shard: str, consumers: Mapping[str, Footprint]) -> list[str]:
    """The other shards whose catchments may border this one's, or that may share its plumes."""
    if coupling.input.strays == "drop":
        return []
    patches = {n: each.grids[coupling.input.grid] for n, each in consumers.items() if each.grids}
    covers = {n: bins for n, patch in patches.items() if (bins := expand(patch.cover)).any()}
    if shard not in covers:
        return []
    every = np.logical_or.reduce(list(covers.values()))
    slack = 2 * across(COARSE) + 2 * max(patch.diameter for patch in patches.values())
    own = plumes = covers.pop(shard)
    if spread := spread_degrees(coupling):
        own, plumes = [within(every, own, k * spread + across(COARSE)) for k in (1, 2)]
    basin = nearest_to(own, every, np.ones_like(own), slack)
    reach = distances(basin, every) + slack
    near = within(every, basin, reach.max())
    return [
        name
        for name, bins in sorted(covers.items())
        if (bins & plumes).any()
        or ((bins & near).any() and (distances(basin, bins) <= reach).any())
    ]


def question(coupling: Coupling, targets: Ranks, diameters: tuple[float, float]) -> bytes:
    """The bins in which every cell is wanted."""
    margin = min(2 * (spread_degrees(coupling) + across(_FINE) + sum(diameters)), 180)
    shares = (each.grids[coupling.input.grid] for each in targets.values())
    return squeeze(Cells.versions([share.cells for share in shares])[0].cover(_FINE, margin))


def answer(coupling: Coupling, asked: bytes, ranks: Ranks) -> Cells:
    cells = receivers(coupling, ranks)
    bins = cells.cover(_FINE)
    rim = within(bins, ~bins, 2 * across(_FINE) + cells.diameter())
    return cells.take(cells.touching(rim | expand(asked, _FINE)))


def receivers(coupling: Coupling, ranks: Ranks) -> Cells:
    """A halo takes no strays of its own, since they would count nowhere."""
    shares = (ranks[rank].grids[coupling.input.grid] for rank in sorted(ranks))
    return Cells.merge([share.cells.take(np.unique(share.piece_places)) for share in shares])


def with_cells(coupling: Coupling, targets: Ranks, others: Sequence[Cells]) -> Ranks:
    """The ranks as planning takes them."""
    if coupling.input.strays == "drop":
        return targets
    grid, around = coupling.input.grid, Cells.merge([receivers(coupling, targets), *others])
    return {
        rank: Registration({grid: structs.replace(each.grids[grid], around=around)})
        for rank, each in targets.items()
    }


def among(coupling: Coupling, targets: Ranks, everyone: Ranks) -> Ranks:
    """The same, for a tool that has all the consumer's ranks at hand."""
    if coupling.input.strays == "drop":
        return targets
    return with_cells(coupling, targets, [receivers(coupling, everyone)])
