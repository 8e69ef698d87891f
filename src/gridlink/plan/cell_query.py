"""How a consumer shard learns of the source cells that it may need, and of little else."""

from collections.abc import Collection, Mapping
from typing import Annotated

import numpy as np
from msgspec import UNSET, Meta, Struct, structs

from gridlink.config.coupling import Coupling
from gridlink.grids import cover
from gridlink.grids.arrays import Bools, Ints
from gridlink.grids.cells import Cells
from gridlink.plan.footprint import COARSE, Footprint, Patch, expand, two_owners
from gridlink.plan.registration import LocalCells, Registration, squeeze
from gridlink.plan.rivers import catchment
from gridlink.plan.rivers.surroundings import spread_degrees
from gridlink.regrid.sparse_operator import Index
from gridlink.regrid.weights import reach

BUDGET_RANK = 0
"""The consumer rank that learns what the producers sent in all."""

MOST_FOR_A_BUDGET = 300_000
"""Source cells that its shard may ask for. Of more, the producers plan their own totals."""

_FINEST = 360


class Query(Struct, frozen=True, eq=False):
    """Asks for the cells that touch a cover, or are listed. With neither, it asks for all."""

    rows: Annotated[int, Meta(ge=0, le=_FINEST)] = 0
    cover: bytes = b""
    cells: Ints | None = None
    edges: bool = True
    """Whether a rectilinear grid's edges are wanted. Merged cells have those of the first shard."""


class SourceCells(Struct, frozen=True, eq=False):
    """Owned, unmasked cells of one producer shard, and where each lies in a piece."""

    cells: Cells
    rank: Index
    row: Index
    sizes: dict[int, int]
    """The rows of each rank's piece."""
    fault: str = ""


def target_shares(coupling: Coupling, targets: Mapping[int, Registration]) -> dict[int, LocalCells]:
    return {rank: targets[rank].grids[coupling.input.grid] for rank in sorted(targets)}


def target_cells(shares: Mapping[int, LocalCells]) -> tuple[Cells, dict[int, Ints]]:
    """The cells of these ranks, as each has them; and for each rank and position, its place."""
    target, places = Cells.versions([share.cells for share in shares.values()])
    each = zip(shares.items(), places, strict=True)
    return target, {rank: own[share.places.ravel()] for (rank, share), own in each}


def query(
    coupling: Coupling,
    targets: Mapping[int, Registration],
    producers: Mapping[str, Footprint],
    in_seam: bool = False,
) -> dict[str, Query]:
    """What to ask of each producer shard that has anything to offer."""
    read = coupling.input
    patches = {shard: each.grids[coupling.output.grid] for shard, each in producers.items()}
    patches = {shard: (in_seam and patch.with_retired) or patch for shard, patch in patches.items()}
    patches = {shard: patch for shard, patch in patches.items() if patch.owned.count}
    if not (read.budget and BUDGET_RANK in targets):
        return _needed(coupling, targets, patches, in_seam, read.conserves)
    count = sum(patch.owned.count for patch in patches.values())
    if count <= MOST_FOR_A_BUDGET or read.delivery == "direct":  # A rank fills in no lane.
        return _put_to(patches, Query())
    only_sizes = _put_to(patches, Query(cells=np.zeros(0, np.int64)))
    return _needed(coupling, targets, patches, in_seam, True) or only_sizes


def _needed(
    coupling: Coupling,
    targets: Mapping[int, Registration],
    patches: Mapping[str, Patch],
    in_seam: bool,
    of_all: bool,
) -> dict[str, Query]:
    """With `of_all`, a shard that has no such cells is asked too, for the sizes of its pieces."""
    read = coupling.input
    shares = list(target_shares(coupling, targets).values())
    cells = Cells.versions([share.cells for share in shares])[0].unmasked()
    if not patches or not len(cells):
        return {}
    if in_seam and read.fills_nearest:  # It may have far fewer cells than the patches show.
        return _put_to(patches, Query())
    linked = None
    if read.weights:
        from gridlink.regrid import mapfile

        linked = mapfile.needed(read.weights, cells)
        needs_negatives = mapfile.needs_negatives(read.weights)
        if needs_negatives and mapfile.has_slopes(read.weights):
            return _put_to(patches, Query())  # Any invalid source stops a read at every rank.
        by_geometry = read.fills_nearest or read.conserves or needs_negatives
        by_geometry |= read.merge_begins is not UNSET and mapfile.interpolates(read.weights)
        if not (by_geometry or mapfile.misstates_overlaps(read.weights)):
            return _put_to(patches, Query(cells=linked))

    offered = {shard: expand(patch.cover) for shard, patch in patches.items()}
    across = max(patch.diameter for patch in patches.values()), cells.diameter()
    distance = max(reach(field.method, *across) for field in read.fields.values())
    sources = np.logical_or.reduce(list(offered.values()))
    if read.fills_nearest:
        farthest = catchment.distances(cells.cover(COARSE), sources).max()
        distance = max(distance, farthest + catchment.across(COARSE) + across[0])
    rows = COARSE
    while rows < _FINEST and 180 / rows > max(across[0], distance):
        rows *= 2
    bins = cells.cover(rows, min(distance, 180))
    if read.strays == "nearest" and (around := shares[0].around):
        if spread := spread_degrees(coupling):
            bins = cells.cover(rows, min(distance + spread + around.diameter(), 180))
        bins |= catchment.catchment(sources, cells, around, spread, rows)
    coarse = bins.reshape(COARSE, rows // COARSE, 2 * COARSE, -1).any(axis=(1, 3))
    near = [shard for shard, theirs in offered.items() if (theirs & coarse).any()]
    return _put_to(patches if read.weights or of_all else near, Query(rows, squeeze(bins), linked))


def around_own(
    grid: str, ranks: Mapping[int, Registration], producers: Mapping[str, Footprint]
) -> dict[str, Query]:
    """What a producer shard asks, of itself too, for its cells and any copies of them."""
    cells, rows = Cells.merge([each.sources(grid, True) for each in ranks.values()]), COARSE
    own, across = cells.cover(COARSE), cells.diameter()
    while rows < _FINEST and 180 / rows > across:
        rows *= 2
    patches = {name: each.grids[grid] for name, each in producers.items() if each.grids}
    near = [
        name for name, p in patches.items() if (expand((p.with_retired or p).cover) & own).any()
    ]
    return _put_to(near, Query(rows, squeeze(cells.cover(rows))))


def _put_to(shards: Collection[str], query: Query) -> dict[str, Query]:
    first, others = min(shards, default=""), structs.replace(query, edges=False)
    return {shard: query if shard == first else others for shard in shards}


class CellIndex:
    """A producer shard's owned cells on one grid, from which it answers queries."""

    def __init__(
        self, grid: str, ranks: Mapping[int, Registration], key: str = "", seam: int = 0
    ) -> None:
        """With a `seam`, those that the coupling with this `key` has in it."""
        owned, rows, self._sizes = [], [], dict[int, int]()
        for number, each in sorted(ranks.items()):
            cells = each.sources(grid, bool(seam))
            row = np.argsort(each.rows(grid, bool(seam)), kind="stable")
            self._sizes[number] = len(row)
            used = (each.seams or {})[key][seam - 1][row] if seam else slice(None)
            owned.append(cells.take(used))
            rows.append(row[used])
        rank = np.repeat(np.array(sorted(ranks), np.int32), list(map(len, rows)))
        row = np.concatenate(rows)
        self._cells, order, self._fault = merge_owned(owned, rank, grid)
        self._rank, self._row = rank[order], row[order].astype(np.int32)
        self._lookups: dict[int, cover.Lookup] = {}

    def answer(self, query: Query) -> SourceCells:
        kept = self._wanted(query)
        cells = self._cells.take(kept)
        if cells.rectilinear and not query.edges:
            lon, lat = cells.lon[:1], cells.lat[:1]
            cells = structs.replace(cells, lon=lon, lat=lat, lon_centres=None, lat_centres=None)
        return SourceCells(cells, self._rank[kept], self._row[kept], self._sizes, self._fault)

    def _wanted(self, query: Query) -> Bools:
        cells, rows = self._cells, query.rows
        listed = cells.mask if query.cells is None else np.isin(cells.index, query.cells)
        if not (rows and len(cells)):
            return listed
        if rows not in self._lookups:
            self._lookups[rows] = cover.Lookup(cells.boxes(), rows)
        touching = self._lookups[rows].touching(expand(query.cover, rows))
        return touching if query.cells is None else touching | listed


def answer(coupling: Coupling, query: Query, ranks: Mapping[int, Registration]) -> SourceCells:
    """A producer shard's answer, if it has just one to give."""
    return CellIndex(coupling.output.grid, ranks).answer(query)


def merge_owned(parts: list[Cells], rank: Index, grid: str) -> tuple[Cells, Ints, str]:
    """The union, each of its cells' places among the parts end to end, and any double owner."""
    index = np.concatenate([part.index for part in parts])
    order = np.argsort(index, kind="stable")
    again = np.diff(index[order], prepend=-1) == 0
    fault = ""
    if again.any():
        pair = order[again.argmax() - 1 :][:2]
        fault = two_owners(int(index[pair[0]]), grid, *rank[pair].tolist())
    return Cells.merge(parts), order[~again], fault
