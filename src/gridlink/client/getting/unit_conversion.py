"""The last touches to an input's frames: the consumer's units, and its numbers for bare cells."""

from typing import Any

import numpy as np

from gridlink.client.frame import Budget, Frame, Out
from gridlink.client.getting.assembler import FieldGroupAssembler, FrameAssembler, Layout
from gridlink.config.coupling import Coupling
from gridlink.config.spec import InputSpec
from gridlink.plan.registration import Registration
from gridlink.plan.schedule import RankSchedule
from gridlink.regrid.blocks import Buffer
from gridlink.regrid.float_mode import in_standard_mode


def assembler_for(spec: InputSpec) -> type[FrameAssembler]:
    touched = any(read.conversion or isinstance(read.fill, float) for read in spec.fields.values())
    return ConvertingAssembler if touched or spec.versions else FrameAssembler


class ConvertingAssembler(FrameAssembler):
    def __init__(
        self, coupling: Coupling, schedule: RankSchedule, registration: Registration
    ) -> None:
        super().__init__(coupling, schedule, registration)
        self._specs, self._reads = coupling.fields, coupling.input.fields
        share = registration.grids[coupling.input.grid]
        self._fills: dict[str, tuple[Any, float]] = {}
        for each, finish in zip(self._field_groups, schedule.part.finishes, strict=True):
            if each.field_group.budget:
                continue
            each.conversion = self._conversion(each)
            bare = (np.diff(finish.operator.starts) == 0).reshape(self._cells)
            bare &= share.cells.mask[share.places]
            for name in each.field_group.fields if bare.any() else ():
                if isinstance(number := self._reads[name].fill, float):
                    self._fills[name] = (..., *np.nonzero(bare)), number
        self.builds_in_place &= not self._fills

    @property
    def only_group(self) -> FieldGroupAssembler | None:
        return None if self._fills else super().only_group

    def _conversion(self, field_group: FieldGroupAssembler) -> bytes | None:
        conversions = [
            self._reads[name].conversion
            for name, planes in field_group.planes.items()
            for _ in range(planes.start, planes.stop)
        ]
        numbers = [(each.factor, each.offset) if each else (1, 0) for each in conversions]
        return np.array(numbers, np.float64).tobytes() if any(conversions) else None

    @in_standard_mode
    def frame(self, t: int, layout: Layout, rows: list[Buffer], into: Out | None = None) -> Frame:
        frame = super().frame(t, layout, rows, into)
        for name, (cells, number) in self._fills.items():
            np.asarray(frame[name])[cells] = number
            np.ma.getmaskarray(frame[name])[cells] = False
        if budgets := frame._budgets:
            factors = {n: getattr(self._reads[n].conversion, "factor", 1) for n in budgets}
            frame._budgets = {
                name: Budget(sent * factors[name], received * factors[name])
                for name, (sent, received) in budgets.items()
            }
        return frame
