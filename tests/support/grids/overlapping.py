"""Grids whose cells overlap, and an octahedral one."""

import numpy as np

from gridlink.grids.grid import Grid
from tests.support.grids import shapes

FGOALS = shapes.REAL_GRIDS.with_name("trap-files") / "cf_fgoals_f3_tripolar_no_bounds_tos.nc"


def octahedral(half, dtype=float):
    sines = np.append(0, np.cumsum(np.polynomial.legendre.leggauss(2 * half)[1])) - 1
    edges = np.degrees(np.arcsin(-sines.clip(-1, 1)))
    edges[[0, -1]] = 90, -90
    lon, lat = [], []
    for row in range(2 * half):
        count = 20 + 4 * min(row, 2 * half - 1 - row)
        lon.append((np.arange(count)[:, None] + [-0.5, 0.5, 0.5, -0.5]) * 360 / count)
        lat.append(np.tile(edges[[row + 1, row + 1, row, row]], (count, 1)))
    return Grid.polygons(np.concatenate(lon).astype(dtype), np.concatenate(lat).astype(dtype))


O24 = octahedral(24)


def overlapping():
    lon = np.array([[0, 10, 11, 0], [9, 20, 20, 10.0]])
    return Grid.polygons(lon, np.array([[0, 0, 10, 10]] * 2))
