"""The grid files of CICE and POP, whose U points are the cells' north-east corners."""

import numpy as np

from gridlink.grids.earlier_release import as_in_0_3
from gridlink.grids.files.corners import known_points, to_degrees
from gridlink.grids.files.halo import surrounded
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import Outline, quadrilaterals, table_shape
from gridlink.grids.files.units import read_degrees, steradians
from gridlink.grids.files.values import arranged

OPTIONS = ("lon", "lat")


def recognises(file: File) -> bool:
    """Their history files have the same variables, but are CF, with data at U points too."""
    if as_in_0_3 or not (_named(file, "ulon", "ulong") and _named(file, "ulat")):
        return False
    has_records = any(file.is_time(d) for name in file.names for d in file.dimensions(name))
    described = any(file.text(name, "coordinates") for name in file.names)
    return not has_records and (not described or bool(_named(file, "htn")))


def read(file: File, options: Options) -> Outline:
    corners = _named(file, "ulon", "ulong"), _named(file, "ulat")
    centres = _named(file, "tlon", "tlong"), _named(file, "tlat")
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
    outline.at_corners = (_named(file, "angle"), _named(file, "kmu"), _named(file, "uarea"))
    if all(centres):
        outline.centres, _ = read_degrees(file, options, *centres, units)
    if options.own_mask and (levels := _named(file, "kmt")):
        outline.mask = np.greater(arranged(file, levels, outline.dimensions), 0)
    if options.own_area and (area := _named(file, "tarea")):
        outline.area = steradians(file, options, area, arranged(file, area, outline.dimensions))
    return outline


def _named(file: File, *names: str) -> str:
    """POP writes its names in capitals."""
    return next((name for name in file.names if name.lower() in names), "")
