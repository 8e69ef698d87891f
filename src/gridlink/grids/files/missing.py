"""Which stored values stand for no value, by the attribute conventions of netCDF and CF."""

import re
from collections.abc import Callable
from typing import Any

import netCDF4
import numpy as np
from numpy.typing import NDArray

from gridlink.grids.arrays import Bools, Floats
from gridlink.grids.marks import as_numbers, in_either_precision, rounded_from
from gridlink.grids.readings import replaceable

Attribute = Callable[[str], Any]
"""One variable's attributes by name, with None for those that it lacks."""

_RANGE = ("valid_range", "valid_min", "valid_max")


def with_its_sign(stored: NDArray[Any], attribute: Attribute) -> NDArray[Any]:
    """netCDF-3 has no unsigned types, so `_Unsigned` or the valid range says when one is meant."""
    if stored.dtype.kind != "i":
        return stored
    half = 2.0 ** (8 * stored.itemsize - 1)
    low, high = _range(stored, attribute)
    if (said := attribute("_Unsigned")) is not None:
        unsigned = str(said).strip().lower() == "true"
    else:
        unsigned = low >= 0 and (half <= high < 2 * half or -half <= high < 0)
    return stored.view(stored.dtype.str.replace("i", "u")) if unsigned else stored


def is_marked(stored: NDArray[Any], attribute: Attribute) -> Bools:
    """Which values are marks or not finite; one False if their extremes show that none is."""
    fill = attribute("_FillValue")
    if fill is None and stored.itemsize > 1:
        fill = netCDF4.default_fillvals[stored.dtype.str[1:]]
    stated = fill, attribute("missing_value")
    marks = _like(stored, np.concatenate([*map(as_numbers, stated), rounded_from(*stated)]))
    if stored.dtype.kind == "f":
        marks = in_either_precision(marks, stored.dtype)
    low, high = stored.min(), stored.max()
    if np.isfinite([low, high]).all() and not ((low <= marks) & (marks <= high)).any():
        return np.array(False)
    return np.asarray(~np.isfinite(stored) | np.isin(stored, marks))


def unheeded_mark(dtype: np.dtype[Any], attribute: Attribute) -> str:
    """What is wrong with an attribute that is meant to mark values, but would not; or nothing."""
    for key in ("_FillValue", "missing_value", *_RANGE):
        if not as_numbers(value := attribute(key)).size and re.search(r"\d", str(value)):
            return f'its {key} is the text "{value}". Write it as a number'
    scale = np.append(as_numbers(attribute("scale_factor")), 1)[0]
    offset = np.append(as_numbers(attribute("add_offset")), 0)[0]
    if dtype.kind not in "iu" or not scale or (scale, offset) == (1, 0):
        return ""
    marks, fill = (as_numbers(attribute(key)) for key in ("missing_value", "_FillValue"))
    least, most = -(2.0 ** (8 * dtype.itemsize - 1)), 2.0 ** (8 * dtype.itemsize)
    for mark in marks:
        packed = np.rint((mark - offset) / scale)
        is_stored = mark.is_integer() and least <= mark < most
        if not is_stored and least <= packed < most and packed not in (*marks, *fill):
            return f"its missing_value {mark:g} is not packed as it is. Make it {packed:.0f}"
    return ""


def is_out_of_range(stored: NDArray[Any], attribute: Attribute) -> Bools:
    if _may_be_unpacked(stored, attribute):
        return is_out_both_ways(stored, attribute)
    ends = _range(stored, attribute)
    low, high = _like(stored, ends)
    if low > high and stored.dtype.kind == "u":  # Only the lower end was negative, as in -1 to 100.
        low = ends[0]
    return np.asarray((stored < low) | (stored > high))


def has_range_of_packed(stored: NDArray[Any], attribute: Attribute) -> bool:
    """Whether floats have a range in short integers, as xarray leaves when it unpacks them."""
    kinds = [np.asarray(attribute(key)).dtype for key in _RANGE]
    is_unpacked = stored.dtype.kind == "f" and attribute("scale_factor") is None
    return is_unpacked and any(each.kind in "iu" and each.itemsize <= 2 for each in kinds)


def _range(stored: NDArray[Any], attribute: Attribute) -> Floats:
    """The valid range of the stored values, infinite at an end that is not stated."""
    unknown = np.array([-np.inf, np.inf])
    return unknown if _may_be_unpacked(stored, attribute) else _stated_range(attribute)


@replaceable
def is_out_both_ways(stored: NDArray[Any], attribute: Attribute) -> Bools:
    """Whether the range is of packed values or of unpacked ones."""
    low, high = _stated_range(attribute)
    scale = np.append(as_numbers(attribute("scale_factor")), 1)[0]
    values = stored * scale + np.append(as_numbers(attribute("add_offset")), 0)[0]
    is_out = (values < low - abs(scale)) | (values > high + abs(scale))
    return np.asarray(is_out & ((stored < low) | (stored > high)))


def _may_be_unpacked(stored: NDArray[Any], attribute: Attribute) -> bool:
    """Some archives state the range of a packed variable in unpacked units, against the rule."""
    packed = any(attribute(key) is not None for key in ("scale_factor", "add_offset"))
    is_float = any(np.asarray(attribute(key)).dtype.kind == "f" for key in _RANGE)
    return packed and stored.dtype.kind != "f" and is_float


def _stated_range(attribute: Attribute) -> Floats:
    ends = np.array([-np.inf, np.inf])
    both, *each = (as_numbers(attribute(key)) for key in _RANGE)
    if both.size == 2:
        return both
    for end, stated in enumerate(each):
        if stated.size == 1:
            ends[end] = stated[0]
    return ends


def _like(stored: NDArray[Any], numbers: Floats) -> NDArray[Any]:
    """Attributes' numbers as the variable would hold them."""
    if stored.dtype.kind == "f":
        return numbers.astype(stored.dtype)
    half = 2.0 ** (8 * stored.itemsize - 1)
    wraps = (stored.dtype.kind == "u") & (-half <= numbers) & (numbers < 0)
    return np.where(wraps, numbers + 2 * half, numbers)
