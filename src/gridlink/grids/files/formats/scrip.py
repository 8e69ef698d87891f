"""SCRIP grid files, and the same layout under other names inside map files."""

import math
from typing import NamedTuple

import numpy as np

from gridlink.grids.files.corners import from_centres
from gridlink.grids.files.masks import flags
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import Outline, per_cell
from gridlink.grids.files.units import read_degrees, steradians

OPTIONS = ()


class Names(NamedTuple):
    centres: tuple[str, str]
    corners: tuple[str, str]
    mask: str
    area: str
    dims: str


def names(prefix: str = "") -> Names:
    grid = prefix + "grid_"
    return Names(
        (grid + "center_lon", grid + "center_lat"),
        (grid + "corner_lon", grid + "corner_lat"),
        grid + "imask",
        grid + "area",
        grid + "dims",
    )


def recognises(file: File) -> bool:
    return "grid_corner_lon" in file or "grid_center_lon" in file


def read(file: File, options: Options, at: Names | None = None) -> Outline:
    at = at or names()
    has_centres, has_corners = at.centres[0] in file, at.corners[0] in file
    cells = math.prod(file.shape(at.centres[0]) if has_centres else file.shape(at.corners[0])[:-1])
    file.check_cells(cells)
    outline = Outline(grid_shape(file, at.dims, cells))

    units = ""
    if has_corners:
        corners = file.shape(at.corners[0])
        if math.prod(corners[:-1]) != cells or len(corners) < 2:
            raise file.error(f'"{at.corners[0]}" has shape {corners}, for {cells} cells.')
    if has_centres:
        inherited = has_corners and not file.text(at.centres[0], "units")
        default = read_degrees(file, options, *at.corners)[1] if inherited else ""
        (lon, lat), units = read_degrees(file, options, *at.centres, default)
        outline.centres = lon.reshape(outline.shape), lat.reshape(outline.shape)
    if has_corners:
        (lon, lat), _ = read_degrees(file, options, *at.corners, units)
        if np.fmax.reduce(lat, None) > np.fmin.reduce(
            lat, None
        ):  # tools that need no corners leave them unwritten or zero
            outline.corners = lon.reshape(cells, -1), lat.reshape(cells, -1)
    if outline.corners is None:
        if outline.centres is None:
            raise file.error(f'"{at.corners[1]}" holds no corners.')
        outline = from_centres(file, at.centres, outline.centres)

    if options.own_mask and at.mask in file:
        outline.mask = flags(file, at.mask, cells) > 0
    if options.own_area and at.area in file:
        outline.area = steradians(file, options, at.area, per_cell(file, at.area, cells))
    return outline


def grid_shape(file: File, name: str, cells: int) -> tuple[int, ...]:
    """The sizes are stored fastest first; a lone one is often 1 instead of the number of cells."""
    if name not in file or math.prod(file.shape(name)) == 1:
        return (cells,)
    sizes = file.integers(name).ravel()[::-1]
    if sizes.size > 3 or sizes.min() < 1 or math.prod(sizes.tolist()) != cells:
        raise file.error(f'"{name}" is {sizes[::-1][:4].tolist()}, but there are {cells} cells.')
    return tuple(sizes.tolist())
