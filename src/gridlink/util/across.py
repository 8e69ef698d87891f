"""The mean and the spread across an ensemble's members, cell by cell."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

_Floats = NDArray[np.float64]
_Fields = Sequence[np.ma.MaskedArray[Any, np.dtype[Any]]]


@np.errstate(all="ignore")  # An unmasked NaN or infinity is data.
def across(statistic: str, fields: _Fields) -> tuple[NDArray[Any], NDArray[np.bool_]]:
    """The `"mean"` or `"std"` of the members that are not missing, and where it is missing itself.

    It is worked out in double precision, member by member, so every decomposition gives the same
    bits. The spread takes two passes: a sum of squares would lose the digits in which they differ.
    """
    count = np.full(fields[0].shape, float(len(fields)))
    for field in fields:
        count -= np.ma.getmask(field)
    values = mean = _sum(fields, lambda member: member) / count
    if statistic == "std":
        values = np.sqrt(_sum(fields, lambda member: np.square(member - mean)) / (count - 1))
    missing = np.asarray(count < (2 if statistic == "std" else 1))
    return np.where(missing, np.nan, values).astype(fields[0].dtype), missing


def fraction_across(fractions: Iterable[_Floats], members: int, missing: NDArray[Any]) -> _Floats:
    """The mean of all members' fractions. A lost member has none to give, and counts as 0."""
    return np.where(missing, 0.0, sum(fractions) / members)


def _sum(fields: _Fields, term: Callable[[NDArray[Any]], NDArray[Any]]) -> _Floats:
    total = np.zeros(fields[0].shape)
    for field in fields:
        np.add(total, term(np.asarray(field)), out=total, where=~np.ma.getmask(field))
    return total
