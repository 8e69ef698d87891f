"""Whether labelled data is on the run file's levels, and has them in their order."""

import re
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from gridlink.config.spec import Levels
from gridlink.config.units import conversion, same_units
from gridlink.grids.arrays import Floats
from gridlink.grids.dimensions import role_of

REORDERED = "has the run file's levels in another order. Reorder it, or the run file's values."
_ROUNDED = 0.02
"""The share of the largest level by which a run file may have rounded the others."""
_VERTICAL = "depth", "height", "altitude", "air_pressure", "sea_water_pressure"


def own_coordinate(labels: Mapping[str, Mapping[str, Any]], dimension: str = "") -> str:
    """Which of these coordinates gives the levels, if any. Others may be thicknesses, or tops.

    It has units, and is the dimension's, or else the only one that is marked as vertical.
    """
    labels = {name: each for name, each in labels.items() if "units" in each}
    axes = [name for name, each in labels.items() if str(each.get("axis")) == "Z"]
    marked = axes or [
        name
        for name, each in labels.items()
        if role_of(name, each) == "z" or str(each.get("standard_name")) in _VERTICAL
    ]
    return dimension if dimension in labels else marked[0] if len(marked) == 1 else ""


def is_reordered(levels: Levels, given: ArrayLike, units: str, positive: str) -> bool:
    """The values may be in other units, or be another coordinate of the same levels."""
    ours, theirs = np.array(levels.values), np.asarray(given)
    if ours.shape != theirs.shape or theirs.dtype.kind not in "fiu" or len(ours) < 2:
        return False
    theirs = theirs.astype(float)
    if not (np.isfinite(theirs).all() and theirs.any()):
        return False
    is_count = (abs(np.diff(theirs)) == 1).all() and theirs.min() in (0, 1) and not units
    if not is_count or abs(ours).max() == theirs.max():
        one, other = _shares(ours), _shares(theirs)
        if np.allclose(np.sort(one), np.sort(other), 0, _ROUNDED):
            return bool((np.argsort(one, kind="stable") != np.argsort(other, kind="stable")).any())
    return _upward(ours, levels.units, levels.positive) * _upward(theirs, units, positive) < 0


def other_levels(levels: Levels, given: ArrayLike, units: str) -> str:
    """Says how they differ, if they do. Those of another kind, as pressures for heights, pass."""
    ours, values = abs(np.array(levels.values)), np.ravel(given)
    if not (units and levels.units) or values.dtype.kind not in "fiu":
        return ""
    with suppress(ValueError):
        factor = 1 if same_units(units, levels.units) else conversion(units, levels.units)[0]
        theirs = abs(values.astype(float)) * factor
        slack = abs(np.gradient(ours)) / 10 if len(ours) > 1 else ours / 50
        if (abs(theirs - ours) > np.maximum(slack, ours / 1000)).any():
            has, wanted = (np.array2string(each, threshold=6) for each in (theirs, ours))
            return f"is on the levels {has} {levels.units}, but the run file gives {wanted}"
    return ""


def _shares(values: Floats) -> Floats:
    """Depths and heights differ in sign alone."""
    return np.asarray(abs(values) / abs(values).max())


def _upward(values: Floats, units: str, positive: str) -> float:
    """1 if the levels run up, -1 if down, and 0 if nothing says. In CF a pressure needs no word."""
    is_pressure = re.fullmatch(r"[hk]?pa|(m|d|milli|deci)?bars?|mb", units.lower())
    way = {"up": 1, "down": -1}.get(positive.lower(), -1 if is_pressure else 0)
    if way < 0 and values.max() <= 0:  # Heights below the sea, which some models call "down".
        return 0
    return float(way * np.sign(values[-1] - values[0]))
