"""Means of directions in units of which `turn` is a full turn."""

import numpy as np

from gridlink.geometry import Floats


@np.errstate(invalid="ignore")  # An unmasked infinity is data.
def components(bearings: Floats, turn: float) -> Floats:
    """The last, whether it is negative, tells the producer's range."""
    angles = np.radians(bearings * (360 / turn))
    return np.stack([np.sin(angles), np.cos(angles), bearings < 0])


def mean_bearing(vector: list[Floats], turn: float) -> Floats:
    """From sums of `components`. It counts from -180 where any bearing was negative."""
    lowest = np.where(vector[-1] != 0, -180, 0)
    angles = np.degrees(np.arctan2(vector[0], vector[1])).round(12)
    return np.asarray(((angles - lowest) % 360 + lowest) * (turn / 360))
