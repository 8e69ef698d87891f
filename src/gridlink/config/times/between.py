"""A field's value between two times at which it is known. Inputs and the stand-in share this."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


class Line:
    """From one set of values to the next. A cell that is NaN in either is NaN all along."""

    def __init__(self, before: NDArray[Any], after: NDArray[Any], is_bearing: bool) -> None:
        """A bearing, in degrees, goes the short way round."""
        change = after - before
        self._before, self._is_bearing = before, is_bearing
        self._change = (change + 180) % 360 - 180 if is_bearing else change

    def at(self, share: float, out: NDArray[Any] | None = None) -> NDArray[Any]:
        values: NDArray[Any] = np.multiply(self._change, share, out)
        values += self._before
        if self._is_bearing:
            values %= 360
        return values
