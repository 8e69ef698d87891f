"""The numbers by which netCDF's attributes mark missing values, in a file or in an array."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.grids.arrays import Floats


def as_numbers(value: Any) -> Floats:
    """Empty if it has none."""
    try:
        return np.ravel(np.asarray([] if value is None else value, np.float64))
    except (TypeError, ValueError):
        return np.empty(0)


def in_either_precision(marks: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    """Tools that change a variable's precision leave either it or its marks rounded to 32 bits.

    A mark beyond the range of 32 bits has no such form: zeros and infinities are values.
    """
    with np.errstate(over="ignore"):
        single = marks.astype(np.float32)
        single = single[np.isfinite(single) & (single != 0)]
        held = marks[(marks.astype(dtype) != 0) | (marks == 0)]
        return np.concatenate([each.astype(dtype) for each in (held, single, single.astype(str))])
