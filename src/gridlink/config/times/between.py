"""A field's value between two times at which it is known. Inputs and the stand-in share this."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


class Line:
    """From one set of values to the next. A cell that is NaN in either is NaN all along."""

    def __init__(self, before: NDArray[Any], after: NDArray[Any], turn: float = 0) -> None:
        """A bearing, which has a full `turn`, goes the short way, and keeps to its ends' range."""
        self._before, self._change = before, after - before
        self._wrapping: tuple[NDArray[Any], NDArray[Any]] | None = None
        """Which cells pass the end of their range, and where each range begins."""
        self._turn, half = turn, turn / 2
        if turn:
            lowest = np.where(np.minimum(before, after) < 0, -half, 0).astype(before.dtype)
            self._wrapping = abs(self._change) >= half, lowest
            self._change = (self._change + half) % turn - half

    def at(self, share: float, out: NDArray[Any] | None = None) -> NDArray[Any]:
        values: NDArray[Any] = np.asanyarray(np.multiply(self._change, share, out))
        values += self._before
        if self._wrapping:
            wraps, lowest = self._wrapping
            np.copyto(values, (values - lowest) % self._turn + lowest, where=wraps)
        return values
