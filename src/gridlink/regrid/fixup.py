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
"""At most `MOST_TERMS` float64 that add up to it. One is NaN if any term was not finite."""

MOST_TERMS = 40
_BATCH = 14
"""Terms are taken 2**this at a time, which stay in cache."""
_NOISE = 2.0**-48
"""A sum that is this small beside its terms is only their rounding errors."""


def exact_sum(terms: Floats) -> ExactSum:
    """Adding a large power of 2 rounds off each term's leading bits, and those add up exactly."""
    parts: list[float] = []
    for start in range(0, len(terms), 1 << _BATCH):
        rest = terms[start : start + (1 << _BATCH)].astype(np.float64)
        while largest := max(rest.max(), -rest.min()):
            if not largest < 2.0**1000:
                return np.float64(np.nan).tobytes()
            large = math.ldexp(2 << _BATCH, math.frexp(largest)[1])
            leading = rest + large
            leading -= large
            rest -= leading
            parts.append(leading.sum())
    found: list[float] = []
    while (left := total([*parts, *(-each for each in found)])) and len(found) < MOST_TERMS:
        found.append(left)
    return np.array(found).tobytes()


def total(terms: Iterable[float]) -> float:
    """Rounded once. It is NaN unless it and all its terms are finite."""
    try:
        return math.fsum(terms)
    except OverflowError:
        return math.nan


def rounded(parts: Iterable[ExactSum]) -> float:
    return total(np.frombuffer(b"".join(parts)).tolist())


def by_sign(terms: Floats) -> list[ExactSum]:
    """The sum of the positive terms, and that of the others."""
    if terms.min(initial=0) == 0:
        return [exact_sum(terms), b""]
    return [exact_sum(np.maximum(terms, 0)), exact_sum(np.minimum(terms, 0))]


def integrals(values: Floats, areas: Floats) -> list[ExactSum]:
    """Over the positive cells, and over the others. A cell with no area may hold anything."""
    counts = areas != 0
    return by_sign(values[counts] * areas[counts])


def fixed(
    values: Floats, rule: Rule, found: Sequence[float], wanted: Sequence[float], area: float
) -> Floats:
    """`found` are the field's two `integrals` over all its `area`, which should be `wanted`."""
    if rule == "add":
        return values + constant(found, wanted, area)
    if rule == "scale":
        return values * factor(found, wanted)
    return values * np.where(values > 0, *(factor([found[n]], [wanted[n]]) for n in (0, 1)))


def constant(found: Sequence[float], wanted: Sequence[float], area: float) -> float:
    _require_finite(*found, *wanted)
    return (sum(wanted) - sum(found)) / area if area else 0.0


def factor(found: Sequence[float], wanted: Sequence[float]) -> float:
    def is_nothing(parts: Sequence[float]) -> bool:
        return abs(sum(parts)) <= _NOISE * sum(map(abs, parts))

    _require_finite(*found, *wanted)
    if not is_nothing(found):
        return sum(wanted) / sum(found)
    if not is_nothing(wanted):
        raise too_near_zero(found, wanted)
    return 1.0


def too_near_zero(found: Sequence[float], wanted: Sequence[float]) -> OutOfRange:
    return OutOfRange(
        f"its integral after the map, {sum(found):g}, is too near 0 to be scaled to "
        f"{sum(wanted):g}. Conserve it by adding a constant instead."
    )


def _require_finite(*sums: float) -> None:
    if not all(map(math.isfinite, sums)):
        raise OutOfRange("its integral is not a finite number, so it cannot be conserved.")
