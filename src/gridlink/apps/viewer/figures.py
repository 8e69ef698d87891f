"""The extremes and the mean of each level of a field, as it arrived on the map."""

import math
from typing import Any, Literal

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gridlink.apps.archive.compass import components, mean_bearing
from gridlink.geometry import Bools, Floats

_SHOWN = 1e7
"""The page shows a mean to one part in this, at most."""

_LIFT = 2.0**500
"""Keeps the products of the smallest values and their weights from vanishing."""

Form = Literal["covered", "cell", "total"]
"""A value is for each unit of the valid area, for each unit of the cell's, or the cell's total."""


class Figures(Struct, frozen=True):
    """Of the finite values of one level. NaN if it has none."""

    low: float
    high: float
    mean: float
    """By area and fraction. Of a field of totals for each cell, it is their sum."""
    broken: int
    """How many cells are NaN or infinite, without being missing."""


def figures_of(
    values: NDArray[Any],
    missing: Bools,
    fraction: Floats,
    share: Floats,
    form: Form,
    turn: float = 0,
) -> list[Figures]:
    """The arrays are shaped (levels, cells), and `share` is each cell's part of the map's area.

    A direction has a full `turn`.
    """
    finite = np.isfinite(values)
    broken = [
        values.shape[1] - np.count_nonzero(good) - np.count_nonzero(gone)
        for good, gone in zip(finite, missing, strict=True)
    ]
    if any(broken):
        values, fraction = np.where(finite, values, np.nan), fraction * finite
    lows, highs = np.fmin.reduce(values, axis=1), np.fmax.reduce(values, axis=1)
    covered = fraction * share
    # A cell that was filled has a value, but no fraction, and so no part in the mean.
    weights = covered if form == "covered" else np.where(fraction > 0, share, 0)
    if form == "total":
        weights = np.ones_like(weights)
    areas = np.sign(finite.sum(axis=1)) if form == "total" else covered.sum(axis=1)
    counted = values if finite.all() else np.where(finite, values, 0)
    found, precision = [], max(float(np.finfo(values.dtype).eps), 1e-13)
    for level, area in enumerate(areas.tolist()):
        low, high = float(lows[level]), float(highs[level])
        lift = _LIFT if max(-low, high) < 1 / _LIFT else 1
        mean = _dot(counted[level], weights[level] * lift) / area / lift if area else math.nan
        if turn:
            mean = _mean_direction(counted[level], covered[level], turn, precision)
        elif low < 0 < high and abs(mean) < _SHOWN * precision * max(-low, high):
            size = _dot(np.abs(counted[level]), weights[level]) / area
            mean = _without_noise(mean, size * precision)
        found.append(Figures(low, high, mean, int(broken[level])))
    return found


def _mean_direction(values: NDArray[Any], weights: Floats, turn: float, precision: float) -> float:
    """NaN if they cancel."""
    sums = [np.array(_dot(each, weights)) for each in components(values.astype(float), turn)]
    has_one = math.hypot(sums[0], sums[1]) > math.tau * precision * weights.sum()
    return float(mean_bearing(sums, turn)) if has_one else math.nan


def _dot(values: NDArray[Any], weights: Floats) -> float:
    return float(np.einsum("i,i", values, weights))  # Unlike BLAS, it starts no threads.


def _without_noise(mean: float, noise: float) -> float:
    """Where values of both signs cancel, the last digits of their mean are only rounding."""
    return round(mean, -math.ceil(math.log10(noise))) if 0 < noise < math.inf else mean
