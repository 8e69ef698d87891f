"""Which dimension of a Fortran model's corner arrays holds the corners.

Both (4, nx, ny) and OASIS's (nx, ny, 4) are common. The shapes nearly always tell them apart. In
a small grid they may not, and the wrong reading joins one corner of each cell of a row into a
sliver, which can pass for a cell.
"""

import math
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink import Grid
from gridlink.errors import ConfigError
from gridlink.geometry import MAX_CORNERS, measure

Array = NDArray[Any]

_CLEARLY = 2
"""How many times as round the cells of one reading must be as those of the other."""


def fortran_polygons(
    make: Callable[[Array, Array], Grid], lon: Array, lat: Array, cells: int | None, dim: int
) -> Grid:
    """`cells` is their number, if another argument shows it. `dim` is the caller's word, or 0."""
    if lon.shape != lat.shape or lon.ndim < 2:
        raise ConfigError(
            f"lon_corners has shape {lon.shape} and lat_corners {lat.shape}. Both must be "
            "(corners, cells), (corners, columns, rows) or (columns, rows, corners)."
        )
    if not 0 <= dim <= lon.ndim:
        raise ConfigError(f"corner_dim is {dim}, but the corners have {lon.ndim} dimensions.")
    axes = [lon.ndim - dim] if dim else [lon.ndim - 1, 0]
    axes = [axis for axis in axes if 3 <= lon.shape[axis] <= MAX_CORNERS]
    if not axes:
        where = f"dimension {dim}" if dim else "its first or its last dimension"
        raise ConfigError(
            f"lon_corners has shape {lon.shape}, but {where} must hold each cell's 3 to "
            f"{MAX_CORNERS} corners."
        )
    axes = [axis for axis in axes if lon.size // lon.shape[axis] == cells] or axes
    grids: list[Grid] = []
    errors: dict[int, ConfigError] = {}
    for axis in axes:
        try:
            grids.append(make(np.moveaxis(lon, axis, -1), np.moveaxis(lat, axis, -1)))
        except ConfigError as error:
            errors.setdefault(lon.shape[axis], error)
    if not grids:
        raise errors[min(errors)]
    if len(grids) == 1:
        return grids[0]
    first, last = grids
    if _is_clearly_better(last, first):
        return last
    if lon.ndim == 2 or _is_clearly_better(first, last):
        return first
    raise ConfigError(
        f"lon_corners has shape {lon.shape}, which makes sound cells whether the corners lie "
        f"along its first dimension or its last. Say which, with corner_dim=1 or {lon.ndim}."
    )


def _is_clearly_better(grid: Grid, other: Grid) -> bool:
    (size, roundness), (other_size, other_roundness) = _build(grid), _build(other)
    return size < other_size and roundness > _CLEARLY * other_roundness


def _build(grid: Grid) -> tuple[float, float]:
    """The diameter of a usual unmasked cell, and its area over the square of that."""
    cells = grid.cells()
    if not cells.mask.any():
        return math.nan, math.nan
    measures = measure(cells.lon[cells.mask], cells.lat[cells.mask])
    roundness = measures.area / measures.diameter**2
    return float(np.median(measures.diameter)), float(np.median(roundness))
