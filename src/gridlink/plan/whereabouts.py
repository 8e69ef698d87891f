"""Where a shard's cells lie, more closely than its covers say, and what its map files link them to.

From these follow the shard's partners. See journal/few-partners.md.
"""

import math
from collections.abc import Iterable, Sequence
from contextlib import suppress

import numpy as np
from msgspec import Struct

from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Bools, Floats, Ints
from gridlink.grids.cells import Cells
from gridlink.plan.codec import inflate
from gridlink.plan.registration import squeeze

_SIDE = 64
BLOCKS = _SIDE * _SIDE

Box = tuple[float, float, float, float]
"""West, east, south and north, in degrees."""


class Blocks(Struct, frozen=True, array_like=True):
    """Which of a grid's blocks of indices have any of some cells. A table is cut both ways."""

    shape: tuple[int, ...]
    bits: bytes

    @classmethod
    def of(cls, shape: Sequence[int], indices: Iterable[Ints]) -> "Blocks":
        shape = tuple(shape) if len(shape) == 2 and min(shape) > 1 else (math.prod(shape),)
        flags = np.zeros(BLOCKS, bool)
        for index in indices:
            if len(shape) == 2:
                row, column = np.divmod(index, shape[1])
                blocks = row * _SIDE // shape[0] * _SIDE + column * _SIDE // shape[1]
            else:
                blocks = index * BLOCKS // shape[0]
            flags[blocks.clip(0, BLOCKS - 1)] = True
        return cls(shape, squeeze(flags))

    def flags(self) -> Bools:
        bits = np.frombuffer(inflate(self.bits, BLOCKS // 8), np.uint8)
        return np.unpackbits(bits, count=BLOCKS).view(bool)


class Whereabouts(Struct, frozen=True, array_like=True):
    has_rank_0: bool
    boxes: dict[str, Box]
    """By grid, round the unmasked cells and any retired ones."""
    blocks: dict[str, Blocks]
    """By grid, of the same cells."""
    linked: dict[str, Blocks]
    """By coupling, of the sources that its map links to these cells. With none, it may be any."""

    def refuse_other_links(self, coupling: Coupling, sources: Ints) -> None:
        """The producers of other cells would not keep their steps for this shard."""
        known = self.linked.get(coupling.key)
        if known and (Blocks.of(known.shape, [sources]).flags() & ~known.flags()).any():
            raise ConfigError(
                f"input {coupling.key}: {coupling.input.weights} has changed since the job began. "
                "Stop the run, and start it again."
            )


def whereabouts(
    has_rank_0: bool, grids: dict[str, list[Cells]], inputs: Iterable[Coupling]
) -> Whereabouts:
    """Each grid has the cells of the shard's ranks, and then any retired ones."""
    found = Whereabouts(has_rank_0, {}, {}, {})
    for name, parts in grids.items():
        found.blocks[name] = Blocks.of(parts[0].shape, (each.index[each.mask] for each in parts))
        if any(each.mask.any() for each in parts):
            found.boxes[name] = _box([cells.boxes()[cells.mask] for cells in parts])
    for coupling in inputs:
        if path := coupling.input.weights:
            with suppress(ConfigError):  # The planner will say what is wrong with the map.
                if linked := _linked(path, grids[coupling.input.grid][0].unmasked()):
                    found.linked[coupling.key] = linked
    return found


def _box(parts: list[Floats]) -> Box:
    """The narrower of two, which have their seams at 0° and at 180°."""
    west, east, south, north = np.concatenate(parts).T
    turns = (360 * np.floor((west - seam) / 360) for seam in (0, -180))
    sides = [(float((west - each).min()), float((east - each).max())) for each in turns]
    return *min(sides, key=np.ptp), float(south.min()), float(north.max())


def _linked(path: str, cells: Cells) -> Blocks | None:
    from gridlink.regrid import mapfile

    if mapfile.has_slopes(path):  # Any invalid source stops a read at every rank.
        return None
    return Blocks.of(mapfile.source_shape(path), mapfile.needed_in_batches(path, cells))
