"""What one rank tells its holders when it joins: its cells on each grid, and their geometry."""

import math
import zlib
from collections.abc import Container, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import pairwise

import numpy as np
from msgspec import UNSET, Struct, UnsetType, field, structs
from numpy.typing import ArrayLike

from gridlink.config.coupling import Coupling
from gridlink.config.spec import EARTH_RADIUS, MAIN_GRID, SCALARS, ComponentSpec
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Bools, Ints
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.plan.codec import encode, inflate
from gridlink.regrid.blocks import BYTE, Buffer
from gridlink.regrid.sparse_operator import Index

SEAM = "/seam"
_CHUNK = 1 << 11


class Tally(Struct, frozen=True, array_like=True):
    """A count and a hash of some global indices. The tallies of disjoint sets add up."""

    count: int = 0
    hash: int = 0

    @classmethod
    def of(cls, index: Ints) -> "Tally":
        mixed = index.astype(np.uint64) + np.uint64(1)
        for factor in (0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9):
            mixed *= np.uint64(factor)
            mixed ^= mixed >> np.uint64(29)
        return cls(len(index), int(mixed.sum()))

    def __add__(self, other: "Tally") -> "Tally":
        return Tally(self.count + other.count, (self.hash + other.hash) % 2**64)


class LocalCells(Struct, frozen=True, eq=False, dict=True, kw_only=True):
    """One rank's share of one grid. A *position* counts through its `cells` array, flattened."""

    digest: str
    """The grid's."""
    cells: Cells
    places: Index
    """For each position, its place in `cells`. Shaped like the rank's fields."""
    halo: Bools | None = None
    """For each position."""
    partial: bool = False
    """The rank knows only its own cells of this grid."""
    first: int | None = None
    """The grid's first unmasked cell, if it has one and an output uses it."""
    expected: Tally | None = None
    """Of all unmasked cells. Only the owner of the first pays for this pass over the grid."""
    mask_bits: bytes = b""
    """The whole grid's mask, compressed: with `expected`."""
    around: Cells | None = field(default=None, name="polygons")
    """While `strays` are planned: the cells that `plan.rivers.surroundings` has found."""
    repeats: Bools | None = None
    """For a budget: which of `cells` are copies of earlier cells, whichever rank has those."""
    radius: float | UnsetType = UNSET
    """The grid's, if it has one of its own and an input goes by the model's areas."""
    discards: bool | UnsetType = UNSET
    """True if an input goes by the model's areas, but a stand-in throws its reads away."""
    land: Cells | UnsetType = UNSET
    """The masked cells on which this rank's shard looks for lost totals, if not the rank's own."""

    @cached_property
    def owned(self) -> Bools:
        """For each position: does it go into this rank's pieces?"""
        exists: Bools = self.cells.mask[self.places.ravel()]
        return exists if self.halo is None else exists & ~self.halo

    @cached_property
    def piece_places(self) -> Index:
        """For each row of a piece, its place in `cells`."""
        return self.places.ravel()[self.owned]

    @property
    def piece_index(self) -> Ints:
        """For each row of a piece, its global index."""
        return self.cells.index[self.piece_places]

    def among(self, owned: Cells) -> "LocalCells":
        """With its `repeats` among these. A copy that nobody owns takes no other's place."""
        return structs.replace(
            self, repeats=np.isin(self.cells.index, owned.index[owned.repeats()])
        )

    def area_scale(self, areas: str) -> float:
        """The square metres in which the model has a steradian, over those on Gridlink's sphere."""
        return (self.radius / EARTH_RADIUS) ** 2 if self.radius and areas == "model" else 1

    def as_given(self) -> "LocalCells":
        """Without what `register` adds for the run file's outputs and budgets."""
        bare = structs.replace(self, first=None, expected=None, mask_bits=b"", around=None)
        return structs.replace(bare, repeats=None, radius=UNSET, discards=UNSET, land=UNSET)

    def all_unmasked(self) -> Ints:
        most = math.prod(self.cells.shape) // 8 + 1
        bits = inflate(self.mask_bits, most)
        return np.flatnonzero(np.unpackbits(np.frombuffer(bits, BYTE)))


class Registration(Struct, frozen=True, eq=False):
    grids: dict[str, LocalCells]
    retired: dict[str, Cells] | UnsetType = UNSET
    """By grid, cells that are masked now, and whose saved steps the rank keeps."""
    seams: dict[str, list[Bools]] | UnsetType = UNSET
    """By coupling and seam, the rows that were unmasked at any of its puts."""

    def rows(self, grid: str, in_seam: bool) -> Ints:
        """The global index of each row of a piece or total. A seam's end with the retired cells."""
        own = self.grids[grid].piece_index
        retired = (self.retired or {}).get(grid) if in_seam else None
        return own if retired is None else np.concatenate([own, retired.index])

    def sources(self, grid: str, in_seam: bool) -> Cells:
        """The cells of those rows."""
        share = self.grids[grid]
        own = share.cells.take(np.sort(share.piece_places))
        retired = (self.retired or {}).get(grid) if in_seam else None
        return own if retired is None else Cells.merge([own, retired])


def has_same_cells(old: Mapping[str, LocalCells], new: Mapping[str, LocalCells]) -> bool:
    """On the grids that both have. Another run file or release may add other things to them."""
    return all(
        encode(old[grid].as_given()) == encode(new[grid].as_given())
        for grid in old.keys() & new.keys()
    )


def as_owned(shares: Sequence[LocalCells]) -> Cells:
    """All these ranks' cells, each as its owner has it rather than as a halo does."""
    own = [
        share.cells.take(np.unique(share.places.ravel()[~share.halo]))
        if share.halo is not None
        else share.cells
        for share in shares
        if share.partial
    ]
    unmasked = [cells.unmasked() for cells in own]
    return Cells.merge([*unmasked, *own, *(share.cells for share in shares)])


def owned_cells(shares: Sequence[LocalCells]) -> Cells:
    return Cells.merge([share.cells.take(np.unique(share.piece_places)) for share in shares])


def register(
    spec: ComponentSpec,
    grids: Mapping[str, Grid],
    cells: Mapping[str, ArrayLike | None],
    halo: Mapping[str, ArrayLike | None],
    rank: int = 0,
    discards: bool = False,
    searched: Container[str] = (),
) -> Registration:
    """`searched` are the grids of the inputs that are to be searched for strays."""
    shares = {}
    written = {output.grid for output in spec.outputs.values()}
    for name in sorted(written | {read.grid for read in spec.inputs.values()}):
        if name not in grids and name != SCALARS:
            raise ConfigError(
                f"{grid_label(name)} was not given. Pass it to join(), or name it in the run file."
            )
        if name == SCALARS:
            grid, share = scalar_grid(), _scalar_share(cells.get(name), rank)
        else:
            grid, share = grids[name], _share(grids[name], cells.get(name), halo.get(name))
        if name in written:
            refuse_puts_on_points(grid, name)
            share = _as_source(share, grid)
        if any(read.grid == name and read.budget for read in spec.inputs.values()):
            if spec.ranks == 1 and share.cells.is_whole:
                share = share.among(owned_cells([share]))
            else:
                share = structs.replace(share, repeats=grid.repeats(share.cells.index))
        if any(read.grid == name and read.areas == "model" for read in spec.inputs.values()):
            radius = UNSET if grid.radius == EARTH_RADIUS else grid.radius
            share = structs.replace(share, radius=radius, discards=discards or UNSET)
        if name in searched and not share.partial:
            share = structs.replace(share, land=_share_of_land(grid, rank, spec.ranks))
        shares[name] = share
    return Registration(shares)


def refuse_puts_on_points(grid: Grid, name: str) -> None:
    if grid.is_of_points:
        raise ConfigError(
            f"{grid_label(name)} is one of points, which can only be read onto, but an output is "
            'on it. Give that output a grid of cells, as in grid = "cells".'
        )


def seam_reads(coupling: Coupling) -> dict[int, range]:
    """Those of each seam that has any, and so has a plan."""
    spans = enumerate(pairwise([0, *(coupling.input.seams or ())]), 1)
    return {seam: range(a, b) for seam, (a, b) in spans if max(a, coupling.first) < b}


def seam_suffix(seam: int) -> str:
    """What follows the coupling in the name and the topic of a seam's plan."""
    return f"{SEAM}{seam}" if seam else ""


def scalar_grid() -> Grid:
    return Grid.rectilinear([0, 360], [-90, 90])


def _scalar_share(cells: ArrayLike | None, rank: int) -> LocalCells:
    """Only Gridlink's own consumers give `cells`. Anyone else's fields have no shape."""
    if cells is not None:
        return _share(scalar_grid(), cells, None)
    share = _share(scalar_grid(), [0], [rank != 0])
    return structs.replace(share, places=share.places.reshape(()))


def squeeze(flags: Bools) -> bytes:
    return _deflate(np.packbits(flags))


def _deflate(bits: Buffer) -> bytes:
    return zlib.compress(bits.data, 1)


def grid_label(name: str) -> str:
    return "the grid" if name == MAIN_GRID else f'grid "{name}"'


def _share(grid: Grid, cells: ArrayLike | None, halo: ArrayLike | None) -> LocalCells:
    if cells is None and grid.held is not None:
        raise ConfigError("this grid holds only some of its cells, so join() needs cells= too.")
    index = np.atleast_1d(np.asarray(grid.index if cells is None else cells))
    flags = None
    if halo is not None:
        flags = np.asarray(halo)
        if flags.shape != index.shape or (flags.size and flags.dtype.kind not in "biu"):
            raise ConfigError(
                f"halo is {flags.dtype} of shape {flags.shape}, but must be booleans shaped like "
                f"the cells, {index.shape}: true where this rank reads a cell but does not own it."
            )
        flags = flags.astype(bool).ravel() if flags.any() else None
    own = grid.own_cells(index, flags)
    places = np.searchsorted(own.index, index).astype(np.int32)
    return LocalCells(
        digest=grid.digest, cells=own, places=places, halo=flags, partial=grid.held is not None
    )


def _share_of_land(grid: Grid, rank: int, ranks: int) -> Cells:
    """Many models give land to no rank. So each rank takes the masked cells of one run of them."""
    bits = grid.packed_mask()
    first, end = (len(bits) * each // ranks for each in (rank, rank + 1))
    masked = 8 * first + np.flatnonzero(np.unpackbits(~bits[first:end]))
    return grid.cells(masked[(masked < grid.size) & (not grid.is_region)])


def _as_source(share: LocalCells, grid: Grid) -> LocalCells:
    times = np.bincount(share.piece_places, minlength=1)
    if times.max() > 1:
        raise ConfigError(
            f"cell {share.cells.index[times.argmax()]} is {times.max()} times among this rank's "
            "cells. Each unmasked cell has one owner: mark the other copies with halo=."
        )
    if share.partial:
        return share
    bits = grid.packed_mask()
    first = next((int(part[0]) for part in _set_in(bits)), None)
    if first is None:
        return structs.replace(share, expected=Tally())
    if first not in share.piece_index:
        return structs.replace(share, first=first)
    expected = sum(map(Tally.of, _set_in(bits)), Tally())
    return structs.replace(share, first=first, expected=expected, mask_bits=_deflate(bits))


def _set_in(bits: Buffer) -> Iterator[Ints]:
    """The places of the set bits, a few at a time and never none."""
    for start in range(0, len(bits), _CHUNK):
        if (some := bits[start : start + _CHUNK]).any():
            yield 8 * start + np.flatnonzero(np.unpackbits(some).view(bool))
