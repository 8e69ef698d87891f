"""An input of all members at one rank: their frames are stacked, or reduced `across` them."""

from collections.abc import Callable, Mapping
from functools import partial

import numpy as np

from gridlink.client.frame import Frame
from gridlink.client.frame_pool import Field, new_field
from gridlink.client.getting.input import Input
from gridlink.client.getting.input_of_parts import InputOfParts
from gridlink.config.coupling import StackedCoupling
from gridlink.grids.arrays import Bools, Floats
from gridlink.regrid.float_mode import in_standard_mode
from gridlink.util.across import across, fraction_across


class StackedInput(InputOfParts[StackedCoupling, Input]):
    def __init__(self, coupling: StackedCoupling, parts: Mapping[int, Input]) -> None:
        """The lost members are read first, since the last part must outlast the others."""
        for member, part in parts.items():
            part.cursor.until = coupling.first_without(member)
        order = sorted(parts, key=lambda member: parts[member].cursor.until)
        self._members = [m for m in order if parts[m].cursor.until > coupling.first]
        super().__init__(coupling, {str(member): parts[member] for member in self._members})

    def fetch(self, time: int, began: float, timeout: float | None) -> Frame:
        made = zip(self._members, self._fetch_parts(time, began, timeout), strict=True)
        frames = {member: frame for member, frame in sorted(made) if frame is not None}
        return _combined(self.coupling.at(time), frames)


@in_standard_mode
def _combined(coupling: StackedCoupling, frames: Mapping[int, Frame]) -> Frame:
    """`frames` are by member and in order. The other members are missing."""
    first, count = next(iter(frames.values())), len(coupling.parts)
    fields, masks = {}, {}
    for name in first:
        members = {member: frame[name] for member, frame in frames.items()}
        if statistic := coupling.input.fields[name].across:
            values, masks[name] = across(statistic, [*members.values()])
            fields[name] = new_field(values, masks[name].copy())
        else:
            fields[name] = _stacked(members, count)
    fractions = {member: frame._fraction for member, frame in frames.items()}
    fraction = partial(_fraction, fractions, count, masks)
    return Frame(first.time, first.window, fields, fraction, None, coupling.fields)


def _stacked(members: Mapping[int, Field], count: int) -> Field:
    like = next(iter(members.values()))
    values, missing = (
        np.empty((count, *like.shape), like.dtype),
        np.ones((count, *like.shape), bool),
    )
    values[[member for member in range(count) if member not in members]] = np.nan
    for member, field in members.items():
        values[member], missing[member] = np.asarray(field), np.ma.getmask(field)
    return new_field(values, missing)


def _fraction(
    fractions: Mapping[int, Callable[[str], Floats]],
    count: int,
    masks: Mapping[str, Bools],
    name: str,
) -> Floats:
    """`masks` are those of the fields that have `across`."""
    present = [fraction(name) for fraction in fractions.values()]
    if name in masks:
        return fraction_across(present, count, masks[name])
    stacked = np.zeros((count, *present[0].shape))
    stacked[list(fractions)] = present
    return stacked
