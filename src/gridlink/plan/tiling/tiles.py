"""Cuts the planning of a shard that reads much of a large grid into tiles, one after another.

A tile is a run of the shard's target cells. It is planned as if it were a shard, so the geometry
of only one tile's sources is ever in memory. No weight depends on where the cuts are.
"""

from collections.abc import Mapping

import numpy as np
from msgspec import structs

from gridlink.config.coupling import Coupling
from gridlink.grids.arrays import Floats, distinct
from gridlink.grids.cells import Cells
from gridlink.plan.cell_query import target_shares
from gridlink.plan.field_groups import field_groups
from gridlink.plan.footprint import COARSE, Footprint, expand
from gridlink.plan.path_choice import MOST_LANES, may_be_direct
from gridlink.plan.registration import LocalCells, Registration

SOURCES = 150_000
"""About how many source cells lie under one tile."""

Tile = Mapping[int, Registration]


def cut(
    coupling: Coupling, targets: Tile, producers: Mapping[str, Footprint], producer_ranks: int = 0
) -> list[Tile]:
    """The shard's ranks with only some of their cells, in order of rank and position.

    Most shards are one tile, which is `targets` itself.
    """
    if not divisible(coupling, producer_ranks / len(targets)):
        return [targets]
    under = loads(coupling, targets, producers)
    if sum(load.sum() for load in under.values()) <= 2 * SOURCES:
        return [targets]
    found = runs(coupling, targets, under, SOURCES)
    return found if len(found) > 1 else [targets]


def loads(
    coupling: Coupling, targets: Tile, producers: Mapping[str, Footprint]
) -> dict[int, Floats]:
    """For each rank and position, about how many source cells lie under it."""
    shares, density = target_shares(coupling, targets), _density(coupling, producers)
    return {rank: _load(s.cells, density)[s.places.ravel()] for rank, s in shares.items()}


def runs(coupling: Coupling, targets: Tile, under: dict[int, Floats], size: float) -> list[Tile]:
    """Tiles whose loads add up to about `size`."""
    shares = target_shares(coupling, targets)
    tiles: dict[int, dict[int, Registration]] = {}
    before = 0.0
    for rank, load in under.items():
        numbers = (before + np.cumsum(load) - load) // size
        before += load.sum()
        ends = np.flatnonzero(numbers[1:] > numbers[:-1]) + 1
        for begin, end in zip([0, *ends], [*ends, len(load)], strict=True):
            share = _narrowed(shares[rank], slice(begin, end))
            number = int(numbers[begin] if len(load) else before // size)
            tiles.setdefault(number, {})[rank] = Registration({coupling.input.grid: share})
    return list(tiles.values())


def bundled(coupling: Coupling) -> Coupling:
    """What to plan each of several tiles with, since lanes are chosen for a whole shard."""
    return structs.replace(coupling, input=structs.replace(coupling.input, delivery="bundled"))


def divisible(coupling: Coupling, producers_a_rank: float) -> bool:
    """An integral is of the whole grid. A staged field group's schedule is itself its sources'
    geometry."""
    if any(each.budget or each.conserved or each.staged for each in field_groups(coupling)):
        return False
    if coupling.input.weights:
        from gridlink.regrid.mapfile import has_negatives

        if has_negatives(coupling.input.weights):  # Those are staged too.
            return False
    crowded = producers_a_rank > MOST_LANES and coupling.input.delivery != "direct"
    return crowded or not may_be_direct(coupling)


def _density(coupling: Coupling, producers: Mapping[str, Footprint]) -> Floats:
    """Source cells to the square degree, in each bin of a footprint."""
    counts = np.zeros((COARSE, 2 * COARSE))
    for footprint in producers.values():
        patch = footprint.grids[coupling.output.grid]
        bins = expand(patch.cover)
        counts[bins] += patch.owned.count / max(1, int(bins.sum()))
    return counts / (180 / COARSE) ** 2


def _load(cells: Cells, density: Floats) -> Floats:
    """About how many source cells lie under each of these."""
    west, east, south, north = cells.boxes()[cells.mask].T
    row = np.clip(((south + north) / 2 + 90) * (COARSE / 180), 0, COARSE - 1).astype(np.int64)
    column = np.floor((west + east) / 2 * (COARSE / 180)).astype(np.int64) % (2 * COARSE)
    load = np.zeros(len(cells))
    load[cells.mask] = density[row, column] * (east - west) * (north - south)
    return np.ceil(load)


def _narrowed(share: LocalCells, positions: slice) -> LocalCells:
    places = share.places.ravel()[positions]
    kept = distinct(places.astype(np.int64))
    return structs.replace(
        share,
        cells=share.cells.take(kept),
        places=np.searchsorted(kept, places).astype(np.int32),
        halo=None,
        repeats=None,
    )
