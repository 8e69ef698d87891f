"""The line that 0.6.0 drew between two puts of a direction, which a repeated get must match."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.config.spec import FieldSpec
from gridlink.config.times.between import Line


class _LineFromZero(Line):
    def at(self, share: float, out: NDArray[Any] | None = None) -> NDArray[Any]:
        values: NDArray[Any] = np.multiply(self._change, share, out)
        values += self._before
        values %= self._turn
        return values


def earlier_line(spec: FieldSpec, before: NDArray[Any], after: NDArray[Any]) -> Line:
    """Only degrees turned the short way, and they were never negative."""
    is_direction = spec.standard_name.endswith(("_from_direction", "_to_direction"))
    if is_direction and spec.units.lower().startswith("deg"):
        return _LineFromZero(before, after, 360)
    return Line(before, after)
