"""The numbers by which netCDF's attributes mark missing values, in a file or in an array."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.grids.arrays import Floats

_NINES = [sign * (10.0**digits - 1) for digits in range(8, 20) for sign in (1, -1)]
_USUAL = np.array([*_NINES, 2.0**31 - 1, 1 - 2.0**31, 2.0**32 - 1])
"""Of the integers that 32-bit floats cannot hold, those that people and libraries use as marks."""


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


def rounded_from(*attributes: Any) -> Floats:
    """The integers that these marks stand for, if they are floats with too few bits for them.

    Only if none is a likelier mark than the others do all count that round to one. They may be
    data, as is the least value of a packed field, beside the mark at the end of its type.
    """
    singles = [each for each in attributes if getattr(each, "dtype", None) == np.float32]
    marks = [float(mark) for each in singles for mark in each.flat]
    found = np.empty(0)
    for mark in (each for each in marks if 2**24 <= abs(each) <= 2**64):
        others = [each for each in attributes if not any(each is one for one in singles)]
        exact = np.concatenate([np.empty(0), *map(as_numbers, others)])
        usual, near = np.append(_USUAL, float(f"{mark:.6g}")), mark + np.arange(-256, 257)
        with np.errstate(over="ignore"):
            kinds = [each[each.astype(np.float32) == mark] for each in (exact, usual, near)]
        found = np.append(found, next(each for each in kinds if each.size))
    return found
