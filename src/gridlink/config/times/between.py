"""A field's value between two times at which it is known. Inputs and the stand-in share this."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


class Line:
    """From one set of values to the next. A cell that is NaN in either is NaN all along."""

    def __init__(self, before: NDArray[Any], after: NDArray[Any], is_bearing: bool) -> None:
        """A bearing, in degrees, goes the short way round, and keeps to the range of its ends."""
        self._before, self._change = before, after - before
        self._wrapping: tuple[NDArray[Any], NDArray[Any]] | None = None
        """Which cells pass the end of their range, and where each range begins."""
        if is_bearing:
            lowest = np.where(np.minimum(before, after) < 0, -180, 0).astype(before.dtype)
            self._wrapping = abs(self._change) >= 180, lowest
            self._change = (self._change + 180) % 360 - 180

    def at(self, share: float, out: NDArray[Any] | None = None) -> NDArray[Any]:
        values: NDArray[Any] = np.asanyarray(np.multiply(self._change, share, out))
        values += self._before
        if self._wrapping:
            wraps, lowest = self._wrapping
            np.copyto(values, (values - lowest) % 360 + lowest, where=wraps)
        return values
