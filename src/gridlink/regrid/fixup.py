"""A global fix-up: after any map, one constant or factor gives a field the integral it should have.

Each rank adds up its own cells exactly, so the ranks' sums may be added in any order. The result's
bits then do not depend on the decomposition, and no process gathers a field.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Literal

import numpy as np

from gridlink.errors import OutOfRange
from gridlink.grids.arrays import Floats

Rule = Literal["add", "scale", "scale by sign"]
ExactSum = bytes
"""A signed count of 2**_UNIT. It is empty if any term was not finite."""

_LEAST_EXPONENT = -1074
_UNIT = _LEAST_EXPONENT - 53
_HALF = 26
"""Mantissas are added in halves. Up to 2**26 of those add up exactly in a double."""
_NOISE = 2.0**-48
"""A sum that is this small beside its terms is only their rounding errors."""


def exact_sum(terms: Floats) -> ExactSum:
    if not np.isfinite(terms).all():
        return b""
    count = 0
    for start in range(0, len(terms), 1 << _HALF):
        mantissas, exponents = np.frexp(terms[start : start + (1 << _HALF)])
        exponents -= _LEAST_EXPONENT
        mantissas *= 2.0 ** (53 - _HALF)
        high = np.trunc(mantissas)
        for halves, shift in ((high, _HALF), ((mantissas - high) * 2.0**_HALF, 0)):
            bins = np.bincount(exponents, halves)
            count += sum(int(bins[at]) << (at + shift) for at in np.flatnonzero(bins).tolist())
    return count.to_bytes(count.bit_length() // 8 + 1, signed=True)


def rounded(parts: Iterable[ExactSum]) -> float:
    """Their total, rounded once. It is NaN unless it and all its terms are finite."""
    parts = list(parts)
    count = sum(int.from_bytes(part, signed=True) for part in parts)
    return count / (1 << -_UNIT) if all(parts) and count.bit_length() + _UNIT < 1024 else math.nan


def integrals(values: Floats, areas: Floats) -> list[ExactSum]:
    """Over the positive cells, and over the others. A cell with no area may hold anything."""
    counts = areas != 0
    terms = values[counts] * areas[counts]
    return [exact_sum(terms[terms > 0]), exact_sum(terms[~(terms > 0)])]


def fixed(
    values: Floats, rule: Rule, found: Sequence[float], wanted: Sequence[float], area: float
) -> Floats:
    """`found` are the field's two `integrals` over all its `area`, which should be `wanted`."""
    if not np.isfinite([found, wanted]).all():
        raise OutOfRange("its integral is not a finite number, so it cannot be conserved.")
    if rule == "add":
        return values + (sum(wanted) - sum(found)) / area
    if rule == "scale":
        return values * _factor(found, wanted)
    return values * np.where(values > 0, *(_factor([found[n]], [wanted[n]]) for n in (0, 1)))


def _factor(found: Sequence[float], wanted: Sequence[float]) -> float:
    def is_nothing(parts: Sequence[float]) -> bool:
        return abs(sum(parts)) <= _NOISE * sum(map(abs, parts))

    if not is_nothing(found):
        return sum(wanted) / sum(found)
    if not is_nothing(wanted):
        raise OutOfRange(
            f"its integral after the map, {sum(found):g}, is too near 0 to be scaled to "
            f"{sum(wanted):g}. Conserve it by adding a constant instead."
        )
    return 1.0
