"""The last step of a get: from a read's rows to its frame, whoever has sent them."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from functools import cached_property, partial
from math import prod
from typing import Any, Literal

import numpy as np

from gridlink.client.frame import Frame, Out
from gridlink.client.frame_pool import Field, FramePool
from gridlink.client.getting.budgets import budget, integrals
from gridlink.client.getting.conservation import Corrections, correct, corrections
from gridlink.config.coupling import Coupling
from gridlink.config.spec import FieldSpec
from gridlink.grids.arrays import Floats
from gridlink.plan.field_groups import FieldGroup, field_groups, planes_of
from gridlink.plan.pieces import field_shape
from gridlink.plan.registration import Registration
from gridlink.plan.schedule import RankSchedule
from gridlink.regrid import _apply, blocks, compass
from gridlink.regrid.blocks import Buffer
from gridlink.regrid.float_mode import in_standard_mode
from gridlink.regrid.sparse_operator import Pick, Program, SparseOperator

Masks = tuple[bytes, bytes] | None
"""From the kernel: a list of planes and the counts of their masks, unless all were valid."""
Layout = Literal["bundles", "packets", "delivery"]
"""A read's rows come in its senders' bundles, in a packet from each lane, or in one delivery."""
_COMPONENTS = "components of "


class _Programs(dict[Layout, Program]):
    """Each is compiled when it is first needed."""

    def __init__(self, compile: Callable[[Layout], Program]) -> None:
        self._compile = compile

    def __missing__(self, layout: Layout) -> Program:
        return self.setdefault(layout, self._compile(layout))


class FieldGroupAssembler:
    """Makes one field group's fields."""

    def __init__(
        self,
        field_group: FieldGroup,
        schedule: RankSchedule,
        k: int,
        cells: tuple[int, ...],
        order: Iterable[str],
        on_wire: Sequence[int] = (),
    ) -> None:
        """`on_wire` are its fields' planes there, unless they are the first."""
        self.field_group, self._cells = field_group, cells
        self._arithmetic = field_group.arithmetic.of_plan(schedule.part.unbounded)
        wire = field_group.passing
        self._passing = [wire[at] for at in on_wire or range(len(field_group.widths))]
        self._finish = finish = schedule.part.finishes[k]
        self._gathering = schedule.gatherings[k] if schedule.gatherings else None
        self._lanes = [len(lane.routes[k].operator) for lane in schedule.part.lanes.values()]
        self.pool = FramePool(field_group.fields, cells, order)
        self.planes: dict[str, slice] = {}
        planes = 0
        for name, spec in field_group.fields.items():
            self.planes[name] = slice(planes, planes := planes + planes_of(spec))
        self.programs = _Programs(self._compile)
        self.conversion: bytes | None = None
        """A factor and an offset for each plane, to the consumer's units."""
        self.is_staged = finish.stages is not None
        self.bearings = {} if schedule.part.plain_bearings else field_group.bearings
        self._compass = self._of_components(schedule, k) if self.bearings else None
        self.components: dict[str, Floats] = {}
        """Of each bearing in the last frame: their means over the valid part of each cell."""

    def _of_components(self, schedule: RankSchedule, k: int) -> "FieldGroupAssembler":
        """It makes each bearing's plain mean before any conversion, and its components' means."""
        fields, on_wire, at = {}, list[int](), len(self._passing)
        for name in self.bearings:
            spec = fields[name] = self.field_group.fields[name]
            count = compass.COMPONENTS * planes_of(spec)
            fields[_COMPONENTS + name] = FieldSpec(levels=count)
            on_wire += [*range(at)[self.planes[name]], *range(at, at := at + count)]
        group = replace(self.field_group, fields=fields, bearings={})
        return FieldGroupAssembler(group, schedule, k, self._cells, fields, on_wire)

    @cached_property
    def _of_entries(self) -> Program:
        assert self._finish.stages is not None
        return self._summing(self._finish.operator, len(self._finish.stages.sources))

    @cached_property
    def _past_stages(self) -> Program:
        """The same sums, straight from the inbox."""
        finish = self._finish
        assert finish.stages is not None
        rows = finish.stages.sources[finish.operator.sources]
        return self._summing(finish.operator.reading(rows), finish.size)

    def _summing(self, operator: SparseOperator, size: int) -> Program:
        picks = [Pick(k, 8, width) for k, width in enumerate(self.field_group.widths)]
        return operator.compile([size], picks, self._arithmetic)

    def _compile(self, layout: Layout) -> Program:
        """What is first done to rows that come in this layout."""
        field_group, operator, widths, begun = (
            self.field_group,
            self._finish.operator,
            self.field_group.widths,
            None,
        )
        if self.is_staged or field_group.budget:
            widths = [8] * len(widths)
        if self.is_staged:
            operator = SparseOperator.moving(np.arange(self._finish.size))
        sizes = self._lanes if layout == "packets" else [self._finish.size]
        if layout == "bundles":
            assert self._gathering is not None
            sizes, (operator, begun) = self._gathering.sizes, self._gathering.through(operator)
        picks = [p._replace(width_out=w) for p, w in zip(self._passing, widths, strict=True)]
        return operator.compile(sizes, picks, self._arithmetic, begun=begun)

    def totals(self, layout: Layout, inbox: list[Buffer]) -> Floats:
        """For a budget: each plane's sum."""
        rows = blocks.read(_apply.combine(self.programs[layout], inbox)).values
        return np.asarray(rows.sum(axis=1))

    def fill(
        self,
        layout: Layout,
        inbox: list[Buffer],
        fields: dict[str, Field],
        converted: bool = True,
        any_put: bool = False,
        into: Out | None = None,
    ) -> Masks:
        """Adds its fields to `fields`, and returns their masks as the kernel gave them.

        With `any_put`, a staged source that was valid at any put counts as valid at all of them.
        """
        program, conversion = self.programs[layout], self.conversion if converted else None
        rows_in = inbox
        if (stages := self._finish.stages) is not None:
            rows = blocks.read(block := _apply.combine(program, inbox))
            if stages.only_copy(rows):
                program, rows_in = self._past_stages, [block]
            else:
                entries = stages.apply(rows, self.field_group.arithmetic.extreme)
                if any_put and entries.counts is not None:
                    entries = entries._replace(counts=(entries.counts != 0) * float(entries.steps))
                program, rows_in = self._of_entries, [blocks.write(entries)]
        buffer = self.pool.take()
        fields.update(buffer.fields)
        memory = [*map({**fields, **into}.__getitem__, self.planes)] if into else buffer.memory
        masks = _apply.finish(program, rows_in, memory, buffer.flags, conversion)
        if self._compass:
            self._compass.fill(layout, inbox, means := dict[str, Field]())
            for name, turn in self.bearings.items():
                values, plain = np.asarray(fields[name]), np.asarray(means[name])
                components = np.asarray(means[_COMPONENTS + name])
                components = components.reshape(compass.COMPONENTS, *values.shape)
                factor = np.frombuffer(conversion)[2 * self.planes[name].start] if conversion else 1
                if self.field_group.arithmetic.by_cell:
                    share = self._scale(masks, name)
                    components = components / share
                    np.divide(values, share, values, where=~compass.has_direction(components))
                compass.mend(values, plain, components, turn, factor)
                self.components[name] = components
        return masks

    def _scale(self, masks: Masks, name: str) -> Floats:
        """What `normalize = "cell"` has multiplied each value by. A filled cell counts whole."""
        share = self._of_valid(masks, name, np.where(self._finish.cover > 0, self._finish.cover, 1))
        return np.where(share > 0, share, 1)

    def kinds(self, masks: Masks) -> dict[str, bytes]:
        """For each field, which masks its planes have."""
        if masks is None:
            return dict.fromkeys(self.planes, b"")
        numbers = blocks.mask_numbers(masks[0])
        return {name: numbers[planes].tobytes() for name, planes in self.planes.items()}

    @in_standard_mode
    def fraction(self, masks: Masks, name: str) -> Floats:
        return self._of_valid(masks, name, self._finish.cover)

    def _of_valid(self, masks: Masks, name: str, cover: Floats) -> Floats:
        spec, steps = self.field_group.fields[name], self.field_group.arithmetic.steps
        if masks is None or not len(cover):
            fraction = cover[None].repeat(planes_of(spec), axis=0)
        else:
            numbers = blocks.mask_numbers(masks[0])[self.planes[name]]
            counts = np.frombuffer(masks[1]).reshape(-1, len(cover))
            fraction = cover * (blocks.counts_of(numbers, counts, steps) / steps)
        return fraction.reshape(field_shape(spec, self._cells))


class FrameAssembler:
    """Makes one input's frames at one rank. It keeps no reference to the buffers it is given."""

    _field_group_type = FieldGroupAssembler

    def __init__(
        self, coupling: Coupling, schedule: RankSchedule, registration: Registration
    ) -> None:
        self._coupling = coupling
        self._areas, self.has_plain_bearings = schedule.part.areas, schedule.part.plain_bearings
        self._cells = registration.grids[coupling.input.grid].places.shape
        self._field_groups: Sequence[FieldGroupAssembler] = [
            self._field_group_type(field_group, schedule, k, self._cells, coupling.input.fields)
            for k, field_group in enumerate(field_groups(coupling))
        ]
        self._field_group_of = {
            name: k
            for k, each in enumerate(self._field_groups)
            for name in each.planes
            if not each.field_group.budget
        }
        self._specs = {
            name: self._field_groups[k].field_group.fields[name]
            for name, k in self._field_group_of.items()
        }
        self._forms = {
            name: (field_shape(spec, self._cells), np.dtype(spec.dtype))
            for name, spec in self._specs.items()
        }
        self.frame_bytes = sum(prod(shape) * kind.itemsize for shape, kind in self._forms.values())
        self._no_fields: dict[str, Any] = dict.fromkeys(coupling.input.fields)
        self._window = coupling.puts_in if coupling.input.windows else coupling.window
        first, *others = self._field_groups
        self._whole_fraction = partial(first.fraction, None)
        self._conserves = coupling.input.conserves
        self._bearings = {name for each in self._field_groups for name in each.bearings}
        is_corrected = self._conserves or bool(self._bearings)
        self._plain = None if others or first.is_staged or is_corrected else first
        """Most inputs are one field group of weighted sums."""
        self.builds_in_place = not is_corrected and not any(
            each.is_staged or each.field_group.budget for each in self._field_groups
        )
        """Whether the kernels write each value once, and sound rows cannot be refused."""

    def frame(self, t: int, layout: Layout, rows: list[Buffer], into: Out | None = None) -> Frame:
        """`rows` are in the order of the rank's senders or lanes.

        If it `builds_in_place`, values may go `into` contiguous arrays, and not into the frame.
        """
        plain = self._plain
        if plain:
            buffer = plain.pool.take()
            fields, memory = buffer.fields, buffer.memory
            if into:
                memory = [*map({**fields, **into}.__getitem__, plain.planes)]
            program = plain.programs[layout]
            masks = _apply.finish(program, rows, memory, buffer.flags, plain.conversion)
            return self.plain_frame(t, fields, masks)
        count = len(self._field_groups) + self._conserves
        parts = [blocks.split(each, count) for each in rows]
        return self._frame(t, layout, [[part[k] for part in parts] for k in range(count)], into)

    @property
    def only_group(self) -> FieldGroupAssembler | None:
        """If its kernel alone makes each frame, and each window is the last one shifted."""
        return None if self._coupling.input.windows else self._plain

    def plain_frame(self, t: int, fields: dict[str, Field], masks: Masks) -> Frame:
        fraction = partial(self._field_groups[0].fraction, masks) if masks else self._whole_fraction
        return Frame(t, self._window(t), fields, fraction, None, self._specs)

    @in_standard_mode
    def _frame(
        self, t: int, layout: Layout, inboxes: list[list[Buffer]], into: Out | None
    ) -> Frame:
        """Budgets are of the values before their conversion, which are then made again."""
        fields, budgets, plain = self._no_fields.copy(), {}, not self._coupling.input.budget
        masks: list[Masks] = []
        shares: dict[str, Callable[[], Floats]] = {}
        assemblers, field_group_of = self._field_groups, self._field_group_of

        def fraction(name: str) -> Floats:
            return assemblers[field_group_of[name]].fraction(masks[field_group_of[name]], name)

        def fill(each: FieldGroupAssembler, inbox: list[Buffer], converted: bool) -> Masks:
            found = each.fill(layout, inbox, fields, converted, False, into)
            if numbers:
                share = partial(each.fraction, found)
                correct(self._coupling, each.field_group, numbers, fields, share, converted)
            return found

        numbers: Corrections = {}
        if self._conserves and (trailers := inboxes.pop()):
            numbers = corrections(self._coupling, t, trailers, self._bearings)
        for assembler, inbox in zip(assemblers, inboxes, strict=True):
            if not assembler.field_group.budget:
                masks.append(fill(assembler, inbox, plain))
                continue
            sent = assembler.totals(layout, inbox)
            k = field_group_of[next(iter(assembler.planes))]
            counted = masks[k]
            if counted and assemblers[k].field_group.budgeted_extreme:
                counted = assemblers[k].fill(layout, inboxes[k], {}, any_put=True)
            kinds, share = assemblers[k].kinds(counted), partial(assemblers[k].fraction, counted)
            assert self._areas is not None
            received = integrals(self._coupling, self._areas, fields, share, kinds)
            for name, planes in assembler.planes.items():
                budgets[name] = budget(self._specs[name], sent[planes], received[name])
                shares[name] = partial(share, name)
        for assembler, inbox in () if plain else zip(assemblers, inboxes, strict=True):
            if assembler.conversion:
                fill(assembler, inbox, True)
        frame = Frame(t, self._window(t), fields, fraction, budgets, self._specs)
        frame._counted = shares
        return frame
