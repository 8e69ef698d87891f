"""Mends corners that were meant for a pole, if cells overlap because they fall short of it.

An arcsine in single precision may give 89.98° for 90°. The longitude of such a corner is round-off,
and differs between the cells that meet there.
"""

import numpy as np
from msgspec.structs import replace

from gridlink.errors import ConfigError
from gridlink.grids import polygons
from gridlink.grids.cells import Cells
from gridlink.grids.edges import SINGLE_PRECISION
from gridlink.oasis.planning.grid_files import FileGrid
from gridlink.regrid import clipping

_SHORT = 0.03
"""In degrees: how far from a pole a corner that was meant for it may lie."""


def mended(grid: FileGrid, is_source: bool) -> Cells:
    """The grid's cells. A fine grid may have true corners so near a pole, and those stay.

    Raises `ConfigError` if sources overlap there even so. Targets may, as the cells of a halo do.
    """
    cells = grid.cells
    for pole in () if cells.boxed else (-90, 90):
        is_short = (abs(cells.lat - pole) <= _SHORT) & (cells.lat != pole)
        if not is_short[cells.mask].any() or _covered_twice(cells, pole) is None:
            continue
        lat = np.where(is_short, pole, cells.lat)
        moved = replace(cells, lat=lat, mask=cells.mask & (polygons.faults(cells.lon, lat) == 0))
        is_whole = (moved.mask == cells.mask).all()
        if (cell := _covered_twice(moved if is_whole else cells, pole)) is None:
            cells = moved
        elif is_source:
            raise ConfigError(
                f"in {grid.name} of grids.nc, other cells overlap cell {cell + 1} at latitude "
                f"{pole}, so CONSERV would count that place twice. Mend their corners, mask the "
                "cells that overlap, or supply the rmp_ file."
            )
    return cells


def _covered_twice(cells: Cells, pole: int) -> int | None:
    """A cell with a corner at that pole which others overlap by more than rounding, if any."""
    cells = cells.counted()
    polar = cells.take(abs(cells.lat - pole).min(axis=1) <= _SHORT)
    near = cells.take(cells.touching(polar.cover(180)))
    excess = (clipping.conservative(near, polar, moments=False).sums() - 1) * polar.area()
    rounding = 4 * np.radians(SINGLE_PRECISION) * np.radians(polar.diameters())
    return next(iter(polar.index[excess > rounding].tolist()), None)
