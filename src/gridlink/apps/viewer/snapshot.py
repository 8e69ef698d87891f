"""One read, as the viewer keeps it."""

import itertools
from typing import Any

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from gridlink import Frame
from gridlink.apps.viewer.figures import Figures, figures_of
from gridlink.dates import time_label
from gridlink.geometry import Floats
from gridlink.spec import Coupling, MergedCoupling, RunSpec, bearings_as_got, count_due
from gridlink.util.across import across, fraction_across

_FIGURES_BYTES = 160
_REDUCTIONS = {"mean": "mean", "sum": "sum", "min": "minimum", "max": "maximum"}


class Picture(Struct, frozen=True):
    """One field of a snapshot. Each attribute has an entry for each level.

    A field of an ensemble has each member's levels in turn, then the mean's, and then the spread's.
    """

    values: NDArray[Any]
    """In the model's own precision, and NaN where missing."""
    missing: NDArray[np.uint8]
    """A bit for each cell."""
    figures: list[Figures]

    @property
    def nbytes(self) -> int:
        return self.values.nbytes + self.missing.nbytes + _FIGURES_BYTES * len(self.figures)


class Snapshot(Struct, frozen=True):
    time: int
    """Of the last put in it."""
    label: str
    fields: dict[str, Picture]
    serial: int = field(default_factory=itertools.count().__next__)
    """Tells apart two snapshots of one time, from before and after the run went back."""

    @property
    def nbytes(self) -> int:
        return sum(picture.nbytes for picture in self.fields.values())


def _with_statistics(members: Any, fractions: Floats, is_direction: bool) -> list[Any]:
    """Values, masks and fractions, with the mean and the spread as two more members.

    A direction has neither, so they are missing.
    """
    counted = np.ma.masked_array(members, True) if is_direction else members
    fields = [counted[member] for member in range(len(members))]
    values, masks = zip(across("mean", fields), across("std", fields), strict=True)
    shares = [fraction_across(fractions, len(members), mask) for mask in masks]
    return [
        np.concatenate([np.ma.getdata(members), values]),
        np.concatenate([np.ma.getmaskarray(members), masks]),
        np.concatenate([fractions, shares]),
    ]


def snapshot_of(run: RunSpec, coupling: Coupling, frame: Frame, area: Floats) -> Snapshot:
    spec, share, pictures = coupling.input, area.ravel() / area.sum(), {}
    turns, specs = bearings_as_got(coupling), coupling.fields
    for name, array in frame.items():
        layers: list[Any] = [array.data.copy(), np.ma.getmaskarray(array), frame.fraction(name)]
        if specs[name].members:
            layers = _with_statistics(array, layers[2], is_direction=name in turns)
        values, missing, fraction = (each.reshape(-1, share.size) for each in layers)
        total = spec.fields[name].sent(coupling.output).extensive is True
        by = "total" if total else spec.normalize
        by = "cell" if spec.fields[name].per_area else by
        figures = figures_of(values, missing, fraction, share, by, turns.get(name, 0))
        pictures[name] = Picture(values, np.packbits(missing, axis=1), figures)
    first, last = frame.window
    label = time_label(run, last)
    if first < last:
        puts = count_due(coupling.output.every, first, last) + 1
        # Parts of a merge have periods of their own, and an edit may have changed the period.
        is_counted = not (spec.windows or isinstance(coupling, MergedCoupling))
        which = f"the {f'{puts} ' * is_counted}puts from {time_label(run, first)} through {label}"
        label = f"{_REDUCTIONS[spec.reduce]} of {which}"
    return Snapshot(last, label, pictures)
