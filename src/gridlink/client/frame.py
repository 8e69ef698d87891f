"""What a get returns, and the last step in making it."""

import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import groupby
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridlink.config.coupling import Coupling
from gridlink.config.spec import FieldSpec
from gridlink.errors import UsageError
from gridlink.grids.arrays import Floats
from gridlink.plan.pieces import field_shape
from gridlink.plan.registration import Registration
from gridlink.plan.schedule import Finish, Part
from gridlink.plan.strands import Strand, planes_of, strands
from gridlink.regrid import _apply, blocks
from gridlink.regrid.blocks import BYTE, Buffer
from gridlink.regrid.recipe import Pick, Program, Recipe

if TYPE_CHECKING:
    import xarray

Field = np.ma.MaskedArray[Any, np.dtype[Any]]
Out = Mapping[str, NDArray[Any]]


class Budget(NamedTuple):
    """Integrals of a field over area in steradians. Add each over all the consumer's ranks."""

    sent: float | Floats
    """Over the producer's valid cells. Rank 0 has all of it."""
    received: float | Floats
    """Over the cells that this rank owns."""


class Frame(Mapping[str, Field]):
    """One read: a masked array for each field. Missing cells hold NaN under their mask."""

    def __init__(
        self,
        time: int,
        window: tuple[int, int],
        fields: dict[str, Field],
        fraction: Callable[[str], Floats],
        budgets: Mapping[str, Budget] | None = None,
        specs: Mapping[str, FieldSpec] | None = None,
    ) -> None:
        self.time = time
        self.window = window
        """The first and last producer time in this read."""
        self._fields = fields
        self._fraction = fraction
        self._budgets = budgets or {}
        self._specs = specs

    def __getitem__(self, name: str) -> Field:
        try:
            return self._fields[name]
        except KeyError:
            raise KeyError(f"this frame has no field {name!r}, only {list(self)}") from None

    def __iter__(self) -> Iterator[str]:
        return iter(self._fields)

    def __len__(self) -> int:
        return len(self._fields)

    def __repr__(self) -> str:
        return f"<Frame at t={self.time}, window {self.window}: {', '.join(self)}>"

    def __reduce__(self) -> tuple[Any, ...]:
        fractions = {name: self.fraction(name) for name in self}
        rest = fractions.__getitem__, self._budgets, self._specs
        return Frame, (self.time, self.window, self._fields, *rest)

    def fraction(self, name: str) -> Floats:
        """The valid share of each cell's area and window; 0 where the cell is missing."""
        self[name]
        return self._fraction(name)

    def budget(self, name: str) -> Budget:
        """This rank's share of the integrals sent and received; for levels, one for each."""
        self[name]
        if name not in self._budgets:
            raise UsageError(
                f'field "{name}" has no budget. That needs budget = true on the input, and a '
                "conservative field that is not a component of a vector."
            )
        return self._budgets[name]

    def to_xarray(self) -> "xarray.Dataset":
        from gridlink.client.conversions import to_xarray

        return to_xarray(self, self._specs)


class _Bare(np.ndarray[Any, np.dtype[Any]]):
    """Laid out like a MaskedArray, but with no Python code in its making."""


_STATE = vars(np.ma.MaskedArray(np.zeros(1), mask=np.zeros(1, bool)))


def _masked(values: Any, missing: NDArray[Any]) -> Field:
    """Turns a _Bare array into a true MaskedArray, in a tenth of the constructor's time."""
    values.__dict__ = {**_STATE, "_mask": missing}
    values.__class__ = np.ma.MaskedArray
    return values  # type: ignore[no-any-return]


class _Run(NamedTuple):
    """Neighbouring fields of one dtype and shape, and where they lie in a frame's memory."""

    names: list[str]
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    values_at: int
    missing_at: int


class _StrandFinisher:
    """Makes one strand's fields. Their memory is used again once nothing refers to it."""

    _SPARES = 3

    def __init__(self, strand: Strand, finish: Finish, cells: tuple[int, ...]) -> None:
        self.strand, self._finish, self._cells = strand, finish, cells
        self.planes: dict[str, slice] = {}
        self._runs: list[_Run] = []
        self._programs: dict[tuple[int, ...], Program] = {}
        self._spares: list[Buffer] = []
        rows, planes, size = len(finish.recipe), 0, 0
        for (dtype, _), alike in groupby(
            strand.fields.items(), lambda f: (f[1].dtype, f[1].levels)
        ):
            specs, kind = dict(alike), np.dtype(dtype)
            size += -size % kind.itemsize
            shape = field_shape(next(iter(specs.values())), cells)
            self._runs.append(_Run(list(specs), (len(specs), *shape), kind, size, planes * rows))
            for name, spec in specs.items():
                self.planes[name] = slice(planes, planes := planes + planes_of(spec))
                size += planes_of(spec) * rows * kind.itemsize
        self._flags = planes * rows
        self._size = size + self._flags
        self._flags_at = size
        self._summing = None
        if finish.stages is not None:
            picks = [Pick(k, 8, width) for k, width in enumerate(strand.widths)]
            self._summing = finish.recipe.compile(
                [len(finish.stages.sources)], picks, strand.arithmetic
            )

    def _program(self, sizes: tuple[int, ...]) -> Program:
        """What is first done to an inbox that comes in blocks of these sizes."""
        if sizes not in self._programs:
            strand, recipe, widths = self.strand, self._finish.recipe, self.strand.widths
            if self._summing is not None or strand.budget:
                widths = [8] * len(widths)
            if self._summing is not None:
                recipe = Recipe.moving(np.arange(self._finish.size))
            picks = [p._replace(width_out=w) for p, w in zip(strand.passing, widths, strict=True)]
            self._programs[sizes] = recipe.compile(sizes, picks, strand.arithmetic)
        return self._programs[sizes]

    def _memory(self) -> Buffer:
        for k in range(len(self._spares)):
            if sys.getrefcount(self._spares[k]) <= _UNUSED:
                return self._spares[k]
        self._spares = [*self._spares[1 - self._SPARES :], np.empty(self._size, BYTE)]
        return self._spares[-1]

    def totals(self, sizes: tuple[int, ...], inbox: list[Buffer]) -> Floats:
        """For a budget: each plane's sum."""
        rows = blocks.read(_apply.combine(self._program(sizes), inbox)).values
        return np.asarray(rows.sum(axis=1))

    def fill(
        self, sizes: tuple[int, ...], inbox: list[Buffer], out: Out, fields: dict[str, Field]
    ) -> tuple[bytes, bytes]:
        """Adds the strand's fields to `fields`, and returns their masks as the kernel gave them."""
        program = self._program(sizes)
        if self._summing is not None and self._finish.stages is not None:
            entries = self._finish.stages.apply(blocks.read(_apply.combine(program, inbox)))
            program, inbox = self._summing, [blocks.write(entries)]
        memory = self._memory()
        given = [np.ma.getdata(out[name]) for name in self.planes if name in out] if out else []
        in_place = len(given) == len(self.planes) and all(array.flags.carray for array in given)
        masks = _apply.finish(
            program, inbox, given if in_place else [memory], memory[self._flags_at :]
        )
        for names, shape, dtype, values_at, missing_at in self._runs:
            values = _Bare(shape, dtype, memory, values_at)
            missing = np.ndarray(shape, bool, memory, self._flags_at + missing_at)
            fields.update(zip(names, map(_masked, values, missing), strict=False))
        for name in self.planes if given else ():
            if name in out:
                fields[name] = _handed_over(fields[name], out[name], copy=not in_place)
        return masks

    def fraction(self, name: str, masks: tuple[bytes, bytes]) -> Floats:
        cover, steps = self._finish.cover, self.strand.arithmetic.steps
        numbers = blocks.mask_numbers(masks[0])[self.planes[name]]
        counts = np.frombuffer(masks[1]).reshape(-1 if masks[1] else 0, len(cover))
        fraction = cover * (blocks.counts_of(numbers, counts, steps) / steps)
        return fraction.reshape(field_shape(self.strand.fields[name], self._cells))


def _references(held: list[Buffer]) -> int:
    return sys.getrefcount(held[0])


_UNUSED = _references([np.empty(1, BYTE)])


def _handed_over(field: Field, array: NDArray[Any], copy: bool) -> Field:
    """The field, now in the caller's array."""
    values, missing = np.ma.getdata(array), np.ma.getmaskarray(field)
    if copy:
        values[...] = field.data
    if isinstance(array, np.ma.MaskedArray):
        array.mask = missing
    return _masked(values.view(_Bare), missing)


class Finisher:
    """Makes one input's frames at one rank. It keeps no reference to the buffers it is given."""

    def __init__(self, coupling: Coupling, part: Part, registration: Registration) -> None:
        self._coupling = coupling
        self._areas = part.areas
        self._cells = registration.grids[coupling.input.grid].places.shape
        self._finishers = [
            _StrandFinisher(strand, finish, self._cells)
            for strand, finish in zip(strands(coupling), part.finishes, strict=True)
        ]
        self._delivered: list[tuple[int, ...]] = [(finish.size,) for finish in part.finishes]
        self._in_lanes = [
            tuple(len(lane.routes[k].recipe) for lane in part.lanes.values())
            for k in range(len(part.finishes))
        ]
        self._strand_of = {
            name: k
            for k, each in enumerate(self._finishers)
            for name in each.planes
            if not each.strand.budget
        }
        self._specs = {
            name: self._finishers[k].strand.fields[name] for name, k in self._strand_of.items()
        }
        self._no_fields: dict[str, Any] = dict.fromkeys(coupling.input.fields)

    def finish(self, t: int, delivery: Buffer, out: Out | None = None) -> Frame:
        inboxes = [[block] for block in blocks.split(delivery, len(self._finishers))]
        return self._frame(t, self._delivered, inboxes, out)

    def finish_packets(self, t: int, packets: Sequence[Buffer], out: Out | None = None) -> Frame:
        """`packets` are in the order of the part's lanes."""
        count = len(self._finishers)
        if count == 1:
            return self._frame(t, self._in_lanes, [list(packets)], out)
        parts = [blocks.split(packet, count) for packet in packets]
        return self._frame(t, self._in_lanes, [[p[k] for p in parts] for k in range(count)], out)

    def check(self, out: Out) -> None:
        """Raises UsageError unless `out` holds arrays that can be filled with their fields."""
        if not isinstance(out, Mapping):
            raise UsageError(f"out must map field names to arrays, not be {type(out).__name__}.")
        for name, array in out.items():
            if name not in self._strand_of:
                raise UsageError(f'out has "{name}", but the fields are {list(self._no_fields)}.')
            spec = self._specs[name]
            shape = field_shape(spec, self._cells)
            if not (
                isinstance(array, np.ndarray)
                and array.shape == shape
                and array.dtype == spec.dtype
                and array.flags.writeable
            ):
                found = f"{getattr(array, 'dtype', type(array).__name__)} {np.shape(array)}"
                raise UsageError(
                    f'out["{name}"] must be a writable {spec.dtype} array of shape {shape}, '
                    f"but is {found}."
                )

    def _frame(
        self, t: int, sizes: list[tuple[int, ...]], inboxes: list[list[Buffer]], out: Out | None
    ) -> Frame:
        if out is not None:
            self.check(out)
        fields, budgets = self._no_fields.copy(), {}
        masks: list[tuple[bytes, bytes]] = []
        finishers, strand_of = self._finishers, self._strand_of

        def fraction(name: str) -> Floats:
            return finishers[strand_of[name]].fraction(name, masks[strand_of[name]])

        for finisher, size, inbox in zip(finishers, sizes, inboxes, strict=True):
            if not finisher.strand.budget:
                masks.append(finisher.fill(size, inbox, out or {}, fields))
                continue
            sent = finisher.totals(size, inbox)
            for name, planes in finisher.planes.items():
                budgets[name] = self._budget(name, sent[planes], fields[name], fraction(name))
        return Frame(t, self._coupling.window(t), fields, fraction, budgets, self._specs)

    @np.errstate(invalid="ignore")
    def _budget(self, name: str, sent: Floats, field: Field, fraction: Floats) -> Budget:
        assert self._areas is not None
        by_cell = self._coupling.input.normalize == "cell"
        area = self._areas.reshape(self._cells) * (1 if by_cell else fraction)
        amounts = np.where((area != 0) & ~field.mask, field.data * area, 0)
        received = amounts.reshape(len(sent), len(self._areas)).sum(axis=1)
        if self._specs[name].levels:
            return Budget(sent, received)
        return Budget(float(sent[0]), float(received[0]))
