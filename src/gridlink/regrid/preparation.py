"""What is done to each source cell by itself, before it is summed over a window or an area."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import chain
from typing import NamedTuple

import numpy as np

from gridlink.regrid import _fold, blocks, compass
from gridlink.regrid.blocks import Buffer, Column
from gridlink.regrid.derivation import Derivation, derive
from gridlink.regrid.float_mode import in_standard_mode

Source = tuple[int, int]
"""A plane of a piece, and the plane that weights it or -1."""

OPERATIONS = {"instant": 0, "mean": 0, "sum": 0, "min": 1, "max": 2}


def fold_planes(
    sources: Sequence[Source], reduction: str, total: Buffer | None, pieces: Sequence[Buffer]
) -> Buffer:
    picks = np.array(sources, np.int32).tobytes()
    return _fold.fold(picks, OPERATIONS[reduction], total, list(pieces))


@in_standard_mode
@np.errstate(all="ignore")
def rescaled(total: Buffer, steps: int, reduction: str) -> Buffer:
    """A total of so many steps that gives the same result."""
    had = blocks.steps_of(total)
    divisor = had / steps if reduction == "mean" else 1
    planes = [
        Column(sums / divisor, None if n is None else n * steps / had)
        for sums, n in blocks.columns(total)
    ]
    return blocks.assemble(planes, steps, mask_width=8, kinds=[*blocks.masks_of(total)])


def valid_together(
    sources: Sequence[Source], vectors: Sequence[tuple[int, int]], pieces: Sequence[Buffer]
) -> tuple[Sequence[Source], Sequence[Buffer]]:
    """What to fold instead, so that no put counts for just one of a vector's two sources."""
    pairs = [(sources[x][0], sources[y][0]) for x, y in vectors]
    masks = map(blocks.masks_of, pieces) if pairs else ()
    if all(numbers[u] == numbers[v] for numbers in masks for u, v in pairs):
        return sources, pieces
    joined = []
    for piece in pieces:
        planes = blocks.columns(piece)
        for pair in pairs:
            given = [counts for k in pair if (counts := planes[k].counts) is not None]
            valid = np.minimum.reduce(given) if given else None
            for values in [planes[k].values for k in pair]:
                planes.append(
                    Column(values if valid is None else np.where(valid, values, 0), valid)
                )
        joined.append(blocks.assemble(planes, steps=1, mask_width=1))
    moved = list(sources)
    for plane, k in enumerate(chain.from_iterable(vectors), len(blocks.masks_of(pieces[0]))):
        moved[k] = plane, sources[k][1]
    return moved, joined


class ComponentPlanes(NamedTuple):
    """The last planes of a total: the components of its bearings."""

    first: int
    bearings: tuple[int, ...]
    """For each, its bearing's plane."""

    def added_to(self, total: Buffer) -> Buffer:
        """An earlier release kept none. A graft's flags stay last."""
        masks = [*blocks.masks_of(total)]
        if len(masks) >= self.first + len(self.bearings):
            return total
        planes, at = blocks.columns(total), slice(self.first, self.first)
        planes[at] = [compass.unknown(planes[k]) for k in self.bearings]
        masks[at] = [masks[k] for k in self.bearings]
        return blocks.assemble(planes, blocks.steps_of(total), mask_width=8, kinds=masks)


@dataclass(frozen=True)
class Preparation:
    """From a piece or a finished total to the block that is regridded."""

    derivation: Derivation
    """For a piece, if any plane is an expression's: the planes that the rest then refers to."""
    weighing: tuple[Source, ...]
    """For a piece: these planes times their fraction fields, which become their counts."""
    wholes: tuple[tuple[int, float], ...]
    """Each plane that is used, and the weight that stands for a whole cell: 100 for percent."""
    any_put: bool
    """A cell that was valid at any put counts as valid at all of them."""
    own_mean: bool
    """A value becomes the cell's mean over its valid puts, times all the puts."""
    components: ComponentPlanes | None = None
    """For a total, if any of those is used."""

    @property
    def recounts(self) -> bool:
        return self.any_put or self.own_mean

    @cached_property
    def rescales(self) -> bool:
        return any(whole != 1 for _, whole in self.wholes)

    @in_standard_mode
    @np.errstate(all="ignore")
    def apply(self, block: Buffer) -> Buffer:
        if self.components:
            block = self.components.added_to(block)
        if self.derivation:
            block = derive(self.derivation, block)
        if self.weighing:
            block = fold_planes(self.weighing, "instant", None, [block])
        if not (self.rescales or (self.recounts and blocks.masks_of(block).any())):
            return block
        planes, steps = blocks.columns(block), blocks.steps_of(block)
        for k, whole in self.wholes:
            values, counts = planes[k]
            if counts is None:
                continue
            values, counts = values / whole, counts / whole
            if self.own_mean:
                values = np.where(
                    (counts == 0) | (counts == steps), values, values / counts * steps
                )
            planes[k] = Column(values, (counts != 0) * float(steps) if self.any_put else counts)
        return blocks.assemble(planes, steps, mask_width=8)
