"""The arithmetic of a merge, on one rank's finished parts. Each cell is merged by itself.

A merge is one more weighted sum, so the regridding kernel makes it: each part's values lie in a
block, and a *blend* is the operator from those blocks to the frame. Fields that have the same
fractions share a blend, which is kept for as long as the fractions stay.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial, reduce
from itertools import groupby
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridlink.client.frame import Frame
from gridlink.client.frame_pool import FrameBuffer, FramePool
from gridlink.client.getting.assembler import FieldGroupAssembler, Masks
from gridlink.client.getting.unit_conversion import ConvertingAssembler
from gridlink.config.bearings import bearings_as_got
from gridlink.config.coupling import Coupling, MergedCoupling
from gridlink.grids.arrays import Bools, Floats, starts_of
from gridlink.plan.field_groups import width_of
from gridlink.plan.pieces import field_shape
from gridlink.plan.registration import LocalCells, Registration
from gridlink.plan.schedule import RankSchedule
from gridlink.regrid import _apply, blocks, compass
from gridlink.regrid.blocks import Buffer
from gridlink.regrid.float_mode import in_standard_mode
from gridlink.regrid.sparse_operator import Arithmetic, Pick, Program, SparseOperator

Arrays = dict[str, NDArray[Any]]

_TIE = 1e-9
"""Degrees by which two parts' nearest sources may differ, and be equally near."""
_OF_OVERLAPS, _OF_GIVEN_SHARES = 1e-9, 1e-6
"""The round-off in a fraction. Covers and map files may once have been in single precision."""
_PAST_WHOLE = 1e-12
"""Parts' fractions that add up to no more than this above 1 cover the cell exactly."""


class _OneBuffer(FramePool):
    """No model sees a part's frame, so each is written over the last."""

    def __init__(self, arrays: Mapping[str, Any]) -> None:
        flags = np.empty(sum(array.size for array in arrays.values()), blocks.BYTE)
        self._buffer = FrameBuffer([*arrays.values()], flags)
        self._buffer.fields.update(arrays)

    def take(self) -> FrameBuffer:
        return self._buffer


class _PartGroup(FieldGroupAssembler):
    masks: Masks = None

    def fill(self, *arguments: Any) -> Masks:
        self.masks = super().fill(*arguments)
        return self.masks


class PartAssembler(ConvertingAssembler):
    """It can tell the merger more of its last frame than the frame itself does."""

    _field_groups: Sequence[_PartGroup]
    _field_group_type = _PartGroup

    def __init__(
        self, coupling: Coupling, schedule: RankSchedule, registration: Registration
    ) -> None:
        super().__init__(coupling, schedule, registration)
        self._plain, self.unbounded = None, schedule.part.unbounded
        self.values: Arrays = {name: np.zeros(*form) for name, form in self._forms.items()}
        self.move_to({})
        self.covers = {
            name: schedule.part.finishes[k].cover.reshape(self._cells)
            for name, k in self._field_group_of.items()
        }
        """As `plan.weighting.Weighting` has them."""
        self.turns = {
            n: turn for n, turn in bearings_as_got(coupling).items() if n in self._bearings
        }

    def move_to(self, arrays: Arrays) -> None:
        """These fields' values lie there from now on."""
        for name, array in arrays.items():
            array[...], self.values[name] = self.values[name], array
        for each in self._field_groups:
            each.pool = _OneBuffer({name: self.values[name] for name in each.planes})

    def masks(self) -> list[Masks]:
        """While they are the same, so are the fractions."""
        return [field_group.masks for field_group in self._field_groups]

    def kinds(self) -> dict[str, tuple[int, bytes]]:
        """Equal for fields that are valid alike."""
        return {
            name: (k, kind)
            for k, field_group in enumerate(self._field_groups)
            for name, kind in field_group.kinds(field_group.masks).items()
        }

    def components(self, name: str) -> Floats | None:
        """As `FieldGroupAssembler` has them, if this part blends that field as a bearing."""
        return self._field_groups[self._field_group_of[name]].components.get(name)

    def round_off(self, name: str) -> float:
        """How far from the truth a fraction of 1 may be."""
        read = self._coupling.input
        return _OF_GIVEN_SHARES if read.weights or read.fields[name].weight else _OF_OVERLAPS

    def fraction(self, name: str) -> Floats:
        field_group = self._field_groups[self._field_group_of[name]]
        return field_group.fraction(field_group.masks, name)


class _Blend(NamedTuple):
    operator: SparseOperator
    arithmetic: Arithmetic
    numbered: Bools | None
    """The cells that take the number of `fill`."""
    fraction: Floats
    shares: list[Floats]
    weights: list[Floats]
    """As the shares, but filled cells have them too."""
    divisors: list[Floats] | None
    """If the parts' values hold their own fractions: those."""


class _Batch(NamedTuple):
    """Neighbours in the frame's memory that are valid alike, and so have one blend."""

    names: list[str]
    kind: tuple[object, ...]
    picks: list[Pick]
    sources: list[Buffer]
    flags: slice


class Merger:
    def __init__(
        self, coupling: MergedCoupling, share: LocalCells, parts: Sequence[PartAssembler]
    ) -> None:
        self._coupling, self.parts = coupling, parts
        self._specs = specs = coupling.fields
        self._unbounded = any(part.unbounded for part in parts)
        self._exists = share.cells.mask[share.places]
        self._order = sorted(parts[0].values, key=lambda name: specs[name].levels)
        self._pool = FramePool({n: specs[n] for n in self._order}, share.places.shape, specs)
        self._picks: dict[str, Pick] = {}
        self._sources: dict[int, list[Buffer]] = {}
        """By the number of levels: each part's block, in which a whole field is one plane."""
        self._widened: list[tuple[NDArray[Any], NDArray[Any]]] = []
        """Where a part's float32 belong among the others' float64, and where they lie."""
        for levels, alike in groupby(self._order, lambda name: specs[name].levels):
            names = list(alike)
            self._sources[levels] = [self._block(part, names) for part in parts]
            for k, name in enumerate(names):
                self._picks[name] = Pick(k, width := width_of(specs[name]), width)
        self._turns = {name: turn for part in parts for name, turn in part.turns.items()}
        self._batches: list[_Batch] = []
        self._numbers: list[bytes | None] = []
        """Which planes had which masks when the batches were made."""
        self._blends: dict[str, _Blend] = {}
        self._programs: list[Program] = []
        self._masks: list[Masks] = []
        """Those that the blends, and each batch's program, are of."""

    @in_standard_mode
    def merge(self, time: int) -> Frame:
        """Of the frames that the parts last made."""
        if (masks := [each for part in self.parts for each in part.masks()]) != self._masks:
            self._follow(masks)
        for wide, narrow in self._widened:
            wide[...] = narrow
        buffer, blends = self._pool.take(), self._blends
        fields = buffer.fields
        for program, (names, *_, sources, flags) in zip(self._programs, self._batches, strict=True):
            arrays: list[NDArray[Any]] = [*map(fields.__getitem__, names)]
            numbered = blends[names[0]].numbered
            _apply.finish(program, sources, arrays, buffer.flags[flags], None)
            for name in self._turns.keys() & names if self._turns else ():
                self._mend_bearing(name, np.asarray(fields[name]))
            for name in () if numbered is None else names:
                np.copyto(np.asarray(fields[name]), self._coupling.merge.fill, where=numbered)
                np.copyto(np.ma.getmaskarray(fields[name]), False, where=numbered)
        parts: dict[str, Callable[[str], Floats]] = {
            part: partial(_share, blends, k) for k, part in enumerate(self._coupling.merge.parts)
        }
        window = self._coupling.puts_in(time)
        return Frame(time, window, fields, partial(_share, blends, None), None, self._specs, parts)

    @np.errstate(all="ignore")
    def _mend_bearing(self, name: str, merged: NDArray[Any]) -> None:
        """It is one if any part says so. A part whose sources disagree has a shorter vector."""
        blend, turn = self._blends[name], self._turns[name]
        total, plain = reduce(np.add, blend.weights), np.zeros(merged.shape)
        means = np.zeros((compass.COMPONENTS, *merged.shape))
        for k, (part, weight) in enumerate(zip(self.parts, blend.weights, strict=True)):
            values, own = part.values[name], part.components(name)
            if own is None and blend.divisors:
                values = values / blend.divisors[k]
            components = compass.components(values, turn)
            if own is not None:
                np.copyto(components, own, where=~np.isnan(own))
            plain += np.where(weight != 0, weight / total * values, 0)
            means += np.where(weight != 0, weight / total * components, 0)
        np.copyto(merged, plain, where=total != 0)
        compass.mend(merged, plain, means, turn)

    def _block(self, part: PartAssembler, names: list[str]) -> Buffer:
        shape = field_shape(self._specs[names[0]], self._exists.shape)
        empty = [np.zeros(shape, self._specs[name].dtype).ravel() for name in names]
        block = blocks.assemble([blocks.Column(values, None) for values in empty], 1, 8).copy()
        arrays: Arrays = {}
        for name, (values, _) in zip(names, blocks.columns(block), strict=True):
            if values.dtype == part.values[name].dtype:
                arrays[name] = values.reshape(shape)
            else:
                self._widened.append((values.reshape(shape), part.values[name]))
        part.move_to(arrays)
        return block

    def _follow(self, masks: list[Masks]) -> None:
        """What is out of date is first forgotten, in case memory runs out."""
        self._masks, self._blends, self._programs = [], {}, []
        if (numbers := [each and each[0] for each in masks]) != self._numbers:
            self._numbers = []
            self._batches, self._numbers = [*self._batched()], numbers
        known: dict[object, _Blend] = {}
        for names, kind, picks, sources, _ in self._batches:
            if kind not in known:
                with np.errstate(all="ignore"):
                    known[kind] = self._blend(names[0])
            operator, arithmetic, *_ = blend = known[kind]
            self._blends |= dict.fromkeys(names, blend)
            sizes = [len(operator)] * len(sources)
            self._programs.append(operator.compile(sizes, picks, arithmetic))
        self._masks = masks

    def _batched(self) -> Iterator[_Batch]:
        kinds, specs, at = [part.kinds() for part in self.parts], self._specs, 0
        for kind, alike in groupby(
            self._order, lambda n: (specs[n].levels, *(k[n] for k in kinds))
        ):
            names = list(alike)
            size = sum(self.parts[0].values[name].size for name in names)
            picks, sources = [self._picks[n] for n in names], self._sources[specs[names[0]].levels]
            yield _Batch(names, kind, picks, sources, slice(at, at := at + size))

    def _blend(self, name: str) -> _Blend:
        fill, numbered = self._coupling.merge.fill, None
        undivided = self._coupling.input.normalize == "cell" or bool(self._specs[name].extensive)
        given = [part.fraction(name) for part in self.parts]
        own = [np.maximum(each, 0) for each in given] if fill == "nearest" else given
        weights = shares = self._less_the_rest(own, name)
        total = fraction = reduce(np.add, shares)
        if not self._unbounded:
            fraction = np.where(total <= 1 + _PAST_WHOLE, np.minimum(total, 1), total)
        if fill != "none":
            covers = np.array([part.covers[name] for part in self.parts])
            bare = (covers <= 0).all(axis=0) & self._exists
            numbered = bare if fill != "nearest" and bare.any() else None
        if fill == "nearest":
            # There, the nearest parts count by how valid their sources are.
            distance = np.where(covers < 0, -covers, np.inf)
            nearest = bare & (covers < 0) & (distance <= distance.min(axis=0) + _TIE)
            each = zip(nearest, given, covers, own, strict=True)
            own = [np.where(near, f / cover, share) for near, f, cover, share in each]
            weights = self._less_the_rest(own, name)
            total = reduce(np.add, weights)
            if undivided:  # Parts that are equally near share one cell between them.
                weights = [each / np.where(bare, np.maximum(total, 1), 1) for each in weights]
        table = np.array(weights).reshape(len(weights), total.size)
        counts = (table != 0) & (total != 0).ravel()
        if undivided:  # Such values hold their own fractions already.
            table /= np.array(own).reshape(table.shape)
        elif not self._unbounded:  # A part that is alone in a cell gives its value to the bit.
            table = np.where(counts.sum(axis=0) == 1, 1, table)
        operator, divisors = _sums(table, counts), own if undivided else None
        arithmetic = Arithmetic(by_cell=undivided).of_plan(self._unbounded)
        return _Blend(operator, arithmetic, numbered, fraction, shares, weights, divisors)

    def _less_the_rest(self, own: list[Floats], name: str) -> list[Floats]:
        """The rest may hold anything where it has no share, so round-off must give it none."""
        merge, left = self._coupling.merge, list(own)
        if merge.rest and len(own) > 1:
            k = merge.parts.index(merge.rest)
            share = own[k] - reduce(np.add, own[:k] + own[k + 1 :])
            round_off = max(part.round_off(name) for part in self.parts)
            left[k] = np.where(share > round_off * own[k], share, 0)
        return left


def _sums(weights: Floats, counts: Bools) -> SparseOperator:
    """For each column, over the parts that count there."""
    cells = counts.shape[1]
    cell, part = counts.T.nonzero()
    starts = starts_of(np.bincount(cell, minlength=cells)).astype(np.int32)
    sources = (part * cells + cell).astype(np.int32)
    return SparseOperator(starts, sources, weights.take(sources), np.zeros(cells, bool))


def _share(blends: dict[str, _Blend], part: int | None, name: str) -> Floats:
    return (blends[name].fraction if part is None else blends[name].shares[part]).copy()
