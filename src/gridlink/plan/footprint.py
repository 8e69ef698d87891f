"""A summary of one component's ranks in one shard, small enough for a broker to hold all."""

import math
from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gridlink.config.coupling import Coupling
from gridlink.config.spec import ComponentSpec
from gridlink.grids.arrays import Bools
from gridlink.grids.cells import Cells
from gridlink.plan.codec import inflate
from gridlink.plan.pieces import piece_size
from gridlink.plan.registration import LocalCells, Registration, Tally, grid_label, squeeze
from gridlink.plan.whereabouts import Whereabouts, whereabouts

COARSE = 45
"""The rows of a footprint's cover: bins of 4°."""


class Patch(Struct, frozen=True, array_like=True, omit_defaults=True):
    """A shard's part of one grid."""

    digests: tuple[str, ...]
    """At most two of those that its ranks gave."""
    cover: bytes
    diameter: float
    owned: Tally
    expected: Tally | None
    partial: bool
    with_retired: "Patch | None" = None


class Footprint(Struct, frozen=True, omit_defaults=True):
    grids: dict[str, Patch]
    piece_bytes: dict[str, int]
    """For each output, one step of all these ranks with every cell valid."""
    whereabouts: Whereabouts | None = None
    """Found once, when the run first learns of the shard. An earlier release found none."""

    def has_cells_of(self, other: "Footprint") -> bool:
        return (self.grids, self.piece_bytes) == (other.grids, other.piece_bytes)

    def diameter(self, grid: str) -> float:
        return self.grids[grid].diameter if grid in self.grids else 0


def expand(cover: bytes, rows: int = COARSE) -> Bools:
    bits = np.frombuffer(inflate(cover, rows * rows), np.uint8)
    return np.unpackbits(bits, count=2 * rows * rows).view(bool).reshape(rows, 2 * rows)


def footprint(
    spec: ComponentSpec, ranks: Mapping[int, Registration], inputs: Iterable[Coupling] | None = None
) -> Footprint:
    """With the component's `inputs`, it has whereabouts."""
    registrations = [ranks[rank] for rank in sorted(ranks)]
    names = registrations[0].grids if registrations else ()
    patches = {name: _patch(registrations, name) for name in names}
    grids = {name: cells for name, (_, cells) in patches.items()}
    return Footprint(
        {name: patch for name, (patch, _) in patches.items()},
        {
            name: sum(piece_size(output, each) for each in registrations)
            for name, output in spec.outputs.items()
        },
        None if inputs is None or not grids else whereabouts(0 in ranks, grids, inputs),
    )


def _patch(ranks: list[Registration], grid: str) -> tuple[Patch, list[Cells]]:
    """Also gives the ranks' cells, and then any retired ones."""
    shares = [each.grids[grid] for each in ranks]
    digests = sorted({share.digest for share in shares})
    cells = Cells.versions([share.cells for share in shares if share.digest == digests[0]])[0]
    patch = Patch(
        tuple(digests[:2]),
        squeeze(cells.cover(COARSE)),
        cells.diameter(),
        sum((Tally.of(share.piece_index) for share in shares), Tally()),
        next((share.expected for share in shares if share.expected is not None), None),
        any(share.partial for share in shares),
    )
    retired = [each.retired[grid] for each in ranks if each.retired and grid in each.retired]
    if not retired or len(digests) > 1:
        return patch, [cells]
    more = Cells.merge(retired)
    wider = replace(
        patch,
        cover=squeeze(expand(patch.cover) | more.cover(COARSE)),
        diameter=max(patch.diameter, more.diameter()),
        owned=patch.owned + Tally.of(more.index),
    )
    return replace(patch, with_retired=wider), [cells, more]


def is_sound(spec: ComponentSpec, footprints: Sequence[Footprint]) -> bool:
    """Do all ranks have the same grids, and does each cell that is put have one owner?

    Where ranks know only their own cells, there is no sum to expect. A cell with no owner is then
    found by `halo_owners`, and one with two by the planner.
    """
    written = {output.grid for output in spec.outputs.values()}
    for name in {name for each in footprints for name in each.grids}:
        patches = [each.grids[name] for each in footprints if each.grids]
        if len({digest for patch in patches for digest in patch.digests}) > 1:
            return False
        if name in written and not any(patch.partial for patch in patches):
            owned = sum((patch.owned for patch in patches), Tally())
            if all(patch.expected != owned for patch in patches):
                return False
    return True


def find_fault(name: str, spec: ComponentSpec, ranks: Mapping[int, Registration]) -> str:
    """Why `is_sound` was false, given every rank of the component."""
    written = {output.grid for output in spec.outputs.values()}
    for grid in ranks[min(ranks)].grids:
        shares = {rank: ranks[rank].grids[grid] for rank in sorted(ranks)}
        fault = _other_grid(shares, grid)
        if not fault and grid in written:
            fault = _owned_twice(shares, grid) or _unowned(shares, grid)
        if fault:
            return f"{name}: {fault}"
    return f"{name}: its ranks do not own each unmasked cell exactly once."


def _other_grid(shares: Mapping[int, LocalCells], grid: str) -> str:
    (first, model), *others = shares.items()
    for rank, share in others:
        if share.partial and share.cells.parallels != model.cells.parallels:
            return (
                f"{grid_label(grid)} is a reduced grid, with circles of latitude as edges, in only "
                f"one of ranks {first} and {rank}. If it is one, give parallels=True to "
                "Grid.polygons on every rank, and if not, parallels=False."
            )
        if share.digest != model.digest:
            return (
                f"{grid_label(grid)} differs between rank {first} (shape {model.cells.shape}) and "
                f"rank {rank} (shape {share.cells.shape}). Every rank must give the same "
                "coordinates and mask, to the last bit."
            )
    return ""


def _owned_twice(shares: Mapping[int, LocalCells], grid: str) -> str:
    index = np.sort(np.concatenate([share.piece_index for share in shares.values()]))
    twice = index[1:][index[1:] == index[:-1]]
    if not len(twice):
        return ""
    owners = [rank for rank, share in shares.items() if twice[0] in share.piece_index]
    return two_owners(int(twice[0]), grid, *owners[:2])


def two_owners(cell: int, grid: str, *ranks: int) -> str:
    return (
        f"cell {cell} of {grid_label(grid)} belongs to both rank {min(ranks)} and rank "
        f"{max(ranks)}. Give each unmasked cell to one rank, and mark copies with halo=."
    )


def _unowned(shares: Mapping[int, LocalCells], grid: str) -> str:
    every = list(shares.values())
    cell = every[0].first
    if cell is None:
        return ""
    for share in every:
        if share.expected is not None:
            owned = np.concatenate([each.piece_index for each in every])
            unowned = np.setdiff1d(share.all_unmasked(), owned, assume_unique=True)
            if not len(unowned):
                return ""
            cell = int(unowned[0])
    return no_owner(cell, grid)


def no_owner(cell: int, grid: str) -> str:
    return (
        f"cell {cell} of {grid_label(grid)} belongs to no rank. Give every unmasked cell to one "
        "rank, outside its halo, or mask it."
    )


def grid_size(shards: Iterable[Footprint], grid: str) -> int:
    """Without whereabouts, it counts only the unmasked cells."""
    having = [each for each in shards if grid in each.grids]
    shapes = [each.whereabouts.blocks[grid].shape for each in having if each.whereabouts]
    return math.prod(shapes[0]) if shapes else sum(each.grids[grid].owned.count for each in having)


def diameters(
    coupling: Coupling, producers: Mapping[str, Footprint], consumers: Mapping[str, Footprint]
) -> tuple[float, float]:
    """Of the largest source and the largest target. They are the same on any split."""

    def greatest(shards: Mapping[str, Footprint], grid: str) -> float:
        return max(each.diameter(grid) for each in shards.values())

    return greatest(producers, coupling.output.grid), greatest(consumers, coupling.input.grid)
