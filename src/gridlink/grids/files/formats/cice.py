"""The grid files of CICE and POP, whose U points are the cells' north-east corners."""

import re

import numpy as np

from gridlink.grids.arrays import Bools
from gridlink.grids.files.corners import known_points, to_degrees
from gridlink.grids.files.halo import surrounded
from gridlink.grids.files.masks import implied_mask
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import Outline, quadrilaterals, table_shape
from gridlink.grids.files.units import read_degrees, steradians
from gridlink.grids.files.values import arranged
from gridlink.grids.readings import replaceable

OPTIONS = ("lon", "lat")

_GEOMETRY = r"[tune](lon|long|lat|area)|h[tune][nesw]?|d[xy][tune]|anglet?|km[tu]|c?(lon|lat).*"
"""The names of what a grid file holds. Anything else on its cells is data."""


@replaceable
def recognises(file: File) -> bool:
    """Their history files have the same variables, but are CF, with data at U points too.

    One that has lost its time dimension is known by its data, unless `kmt` makes it a whole grid.
    """
    is_whole = named(file, "kmt") or not _data_among(_described(file))
    return holds_a_grid(file) and bool(is_whole)


@replaceable
def holds_a_grid(file: File) -> bool:
    if not (named(file, "ulon", "ulong") and named(file, "ulat")):
        return False
    has_records = any(file.is_time(d) for name in file.names for d in file.dimensions(name))
    return not has_records and bool(named(file, "htn") or not _described(file))


def _described(file: File) -> list[str]:
    return [name for name in file.names if file.text(name, "coordinates")]


def settles(file: File, options: Options) -> bool:
    """For a history file that is unclear as CF: whether it holds a whole grid, of known mask."""
    if options.format or options.variable or options.grid or options.lon:
        return False
    return holds_a_grid(file) and (not options.own_mask or bool(named(file, "tmask")))


def read(file: File, options: Options) -> Outline:
    corners = named(file, "ulon", "ulong"), named(file, "ulat")
    centres = named(file, "tlon", "tlong"), named(file, "tlat")
    if not all(corners) or (options.lon and (options.lon, options.lat) not in (corners, centres)):
        raise file.error('the cells of a CICE or POP grid are given by "ulon" and "ulat" alone.')
    shape = table_shape(file, corners[0])
    file.check_cells(shape[0] * shape[1])
    if min(shape) < 2:
        raise file.error(f'"{corners[0]}" holds too few corners: its shape is {shape}.')
    (lon, lat), units = read_degrees(file, options, *corners)
    x, y = to_degrees(surrounded(known_points(lon, lat))[:-1, :-1])
    x[1:, 1:], y[1:, 1:] = lon, lat
    outline = Outline(shape, corners=(quadrilaterals(x), quadrilaterals(y)))
    outline.dimensions = file.dimensions(corners[0])
    outline.at_corners = (named(file, "angle"), named(file, "kmu"), named(file, "uarea"))
    if all(centres):
        outline.centres, _ = read_degrees(file, options, *centres, units)
    if options.own_mask:
        outline.mask = own_mask(file, outline.dimensions)
    if options.own_area and (area := named(file, "tarea")):
        outline.area = steradians(file, options, area, arranged(file, area, outline.dimensions))
    return outline


@replaceable
def own_mask(file: File, dimensions: tuple[str, ...]) -> Bools | None:
    if name := named(file, "kmt") or named(file, "tmask"):
        return np.greater(arranged(file, name, dimensions), 0)
    on_cells = [
        n for n in file.names if file.dimensions(n)[-2:] == dimensions and file.is_numeric(n)
    ]
    return implied_mask(file, _data_among(on_cells), dimensions)


def _data_among(names: list[str]) -> list[str]:
    return [name for name in names if not re.fullmatch(_GEOMETRY, name.lower())]


def named(file: File, *names: str) -> str:
    """POP writes its names in capitals."""
    return next((name for name in file.names if name.lower() in names), "")
