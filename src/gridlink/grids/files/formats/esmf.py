"""ESMF's unstructured mesh format."""

import numpy as np

from gridlink.grids.arrays import Bools, Ints
from gridlink.grids.files.formats.scrip import grid_shape
from gridlink.grids.files.masks import flags
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import (
    LonLat,
    Outline,
    connect,
    leading_slots,
    per_cell,
    table_shape,
)
from gridlink.grids.files.units import in_degrees, steradians

OPTIONS = ()

_TABLE, _COUNTS = "elementConn", "numElementConn"


def recognises(file: File) -> bool:
    return _TABLE in file


def read(file: File, options: Options) -> Outline:
    table, used = _table(file)
    cells = len(table)
    breaks = used & (table == file.number(_TABLE, "polygon_break_value", np.nan))
    if breaks.any():
        raise file.error(
            f"element {breaks.any(axis=1).argmax()} has several parts, but a cell must be one "
            "polygon. Make each part an element."
        )
    nodes, units = _points(file, options, "nodeCoords", "")
    first = int(file.number(_TABLE, "start_index", 1))
    corners = connect(file, _TABLE, table, used, nodes, first)
    outline = Outline(grid_shape(file, "origGridDims", cells), corners=corners)
    if "centerCoords" in file:
        outline.centres, _ = _points(file, options, "centerCoords", units)
        if len(outline.centres[0]) != cells:
            raise file.error(f'"centerCoords" does not have a row for each of {cells} elements.')
    if options.own_mask and "elementMask" in file:
        outline.mask = flags(file, "elementMask", cells) > 0
    if options.own_area and "elementArea" in file:
        area = per_cell(file, "elementArea", cells)
        outline.area = steradians(file, options, "elementArea", area)
    return outline


def _table(file: File) -> tuple[Ints, Bools]:
    """The nodes of each element, which are stored as padded rows or end to end."""
    if len(file.shape(_TABLE)) != 1:
        cells, slots = table_shape(file, _TABLE)
        file.check_cells(cells)
        table = file.integers(_TABLE)
        return table, leading_slots(file, _COUNTS, cells, slots) if _COUNTS in file else table >= 0
    cells = int(np.prod(file.shape(_COUNTS)))
    file.check_cells(cells)
    used = leading_slots(file, _COUNTS, cells)
    if file.shape(_TABLE) != (int(used.sum()),):
        raise file.error(f'"{_COUNTS}" does not add up to the length of "{_TABLE}".')
    table = np.zeros(used.shape, np.int64)
    table[used] = file.integers(_TABLE)
    return table, used


def _points(file: File, options: Options, name: str, default: str) -> tuple[LonLat, str]:
    if table_shape(file, name)[1] != 2:
        raise file.error(f'"{name}" must hold a longitude and a latitude for each point.')
    lon, lat = file.numbers(name).T
    return in_degrees(file, options, (name, name), (lon, lat), default)
