"""Cells with great-circle edges."""

import numpy as np

from gridlink.grids.arrays import Floats


def vectors(lon: Floats, lat: Floats) -> Floats:
    lon, lat = np.radians(lon), np.radians(lat)
    return np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], axis=-1)


def padded(lon, lat):
    return lon, lat


def check(*given):
    pass
