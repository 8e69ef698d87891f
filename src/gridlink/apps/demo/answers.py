"""What a frame must hold, worked out without Gridlink's weights."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink import Frame
from gridlink.apps.demo import synthetic
from gridlink.apps.demo.scenario import STEP
from gridlink.apps.demo.synthetic import Flags, Floats

FieldByName = Callable[[str], NDArray[Any]]

_TOLERANCE = {"float64": 1e-12, "float32": 1e-6}
"""As a share of a field's scale. One step changes a value by 1e-5 of that or more."""
_FRACTION_TOLERANCE = 1e-9
"""Near a pole the edges' own rounding is some 1e-11 of a fine cell's height."""


class Answer(ABC):
    """The answer to one input on one rank's cells."""

    def __init__(self, scales: Mapping[str, float], cells: int) -> None:
        self.scales = scales
        self.size = cells * len(scales)
        """The values in a frame."""

    @abstractmethod
    def wrong_values(self, frame: Frame, steps: range) -> int:
        """How many of the frame's values are not the mean of these steps of the producer."""

    @np.errstate(invalid="ignore", over="ignore")
    def _compare(self, fields: FieldByName, steps: range, state: Floats, missing: Flags) -> int:
        wrong = 0
        error, right = np.empty(state.shape), np.empty(state.shape, bool)
        for name, scale in self.scales.items():
            field = fields(name)
            if name == synthetic.CLOCK:
                scale = synthetic.clock(steps)
                error.fill(scale)
            else:
                np.multiply(state, scale, out=error)
            np.subtract(error, np.ma.getdata(field), out=error)
            np.abs(error, out=error)
            np.less_equal(error, abs(scale) * _TOLERANCE[field.dtype.name], out=right)
            right |= missing
            right &= np.ma.getmaskarray(field) == missing
            wrong += right.size - int(np.count_nonzero(right))
        return wrong

    def _in_turn(self, steps: range) -> str:
        """The field whose fractions are checked in this read."""
        return list(self.scales)[steps[-1] % len(self.scales)]


class ExactAnswer(Answer):
    """Knows each cell's value, whether it is missing, and its valid share."""

    def __init__(self, scales: Mapping[str, float], patterns: Floats, fraction: Floats) -> None:
        super().__init__(scales, fraction.size)
        self.patterns = patterns
        self._fraction = fraction
        self._missing = fraction == 0

    def wrong_values(self, frame: Frame, steps: range) -> int:
        if not _holds(frame, steps):
            return self.size
        right = np.abs(frame.fraction(self._in_turn(steps)) - self._fraction) <= _FRACTION_TOLERANCE
        return max(self.wrong_in(frame.__getitem__, steps), int(np.count_nonzero(~right)))

    def wrong_in(self, fields: FieldByName, steps: range) -> int:
        """The same for masked arrays that come without a window and fractions."""
        return self._compare(fields, steps, synthetic.state(self.patterns, steps), self._missing)


class BoundedAnswer(Answer):
    """For grids with no closed formula.

    The clock must stay constant, the other fields must agree with each other and stay within the
    source's range, and the missing cells must be the same in every read.
    """

    def __init__(self, scales: Mapping[str, float], extremes: Floats, masked: Flags) -> None:
        """`extremes` has a row for each pattern: its least and greatest value in the source."""
        super().__init__(scales, masked.size)
        self._extremes = extremes
        self._masked = masked
        self._missing: Flags | None = None

    def wrong_values(self, frame: Frame, steps: range) -> int:
        if not _holds(frame, steps):
            return self.size
        if self._missing is None:
            self._missing = self._masked | (frame.fraction(self._in_turn(steps)) == 0)
        factors, offset = synthetic.coefficients(steps)
        low, high = np.sort(factors[:, None] * self._extremes).sum(axis=0) + offset
        name, scale = next(iter(self.scales.items()))
        state = np.clip(np.ma.getdata(frame[name]) / scale, low, high)
        return self._compare(frame.__getitem__, steps, state, self._missing)


def _holds(frame: Frame, steps: range) -> bool:
    return tuple(frame.window) == (steps[0] * STEP, steps[-1] * STEP)
