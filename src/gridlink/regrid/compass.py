"""The mean of bearings is the direction of their unit vectors' mean.

A bearing travels as a plain number like any other, and as three more planes: its *components*.
They are its cosine, its sine, and whether it is negative, which tells the producer's range.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.grids.arrays import Bools, Floats
from gridlink.grids.polygons import vectors
from gridlink.grids.portable import arctan2
from gridlink.regrid.blocks import Column

COMPONENTS = 3
_ROUND_OFF = 1e-12
"""Of a mean of unit vectors."""
_SAME = 1e-9
"""Degrees by which a bearing that has only been copied may differ from its components' angle."""


@np.errstate(all="ignore")  # An unmasked NaN or infinity is data.
def components(bearings: NDArray[Any], turn: float) -> Floats:
    """Along a new first axis, with the same bits on every processor."""
    degrees = _in_degrees(bearings, turn).ravel()
    is_finite = np.isfinite(degrees)
    found = vectors(np.where(is_finite, degrees, 0), np.zeros_like(degrees)).T
    found[2] = degrees < 0
    return np.where(is_finite, found, np.nan).reshape(COMPONENTS, *bearings.shape)


def unknown(total: Column) -> Column:
    """A component, for a total that was begun without it. Its mean is then the plain one."""
    valid = np.ones(len(total.values)) if total.counts is None else total.counts
    return Column(np.where(valid, np.nan, 0), total.counts)


@np.errstate(all="ignore")
def mend(
    values: NDArray[Any], plain: NDArray[Any], means: Floats, turn: float, factor: float = 1
) -> None:
    """Gives `values` the direction of the components' `means`, times `factor`.

    A cell is left alone if its `plain` mean points that way already, so a copy keeps every bit.
    So is one whose directions cancel, as opposite ones do: the plain mean lies midway.
    """
    x, y, negatives = (np.asarray(each) for each in means)
    lowest = np.where(negatives != 0, -180, 0)
    degrees = (arctan2(y, x).round(12) - lowest) % 360 + lowest
    apart = (_in_degrees(plain, turn) - degrees + 180) % 360 - 180
    is_wrong = (abs(apart) > _SAME) & has_direction(means)
    np.copyto(values, degrees * (turn / 360 * factor), where=is_wrong)


def has_direction(means: Floats) -> Bools:
    """False where the directions cancel, or their components are unknown."""
    return np.asarray(abs(means[0]) + abs(means[1]) > _ROUND_OFF)


def _in_degrees(bearings: NDArray[Any], turn: float) -> Floats:
    return np.asarray(np.fmod(np.asarray(bearings, np.float64), turn) * (360 / turn))
