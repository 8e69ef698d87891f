"""MPAS meshes. The cells are the Voronoi polygons."""

from gridlink.config.spec import EARTH_RADIUS
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import Outline, connect, leading_slots, per_cell, table_shape
from gridlink.grids.files.units import read_degrees

OPTIONS = ()

_TABLE = "verticesOnCell"


def recognises(file: File) -> bool:
    return _TABLE in file


def read(file: File, options: Options) -> Outline:
    cells, slots = table_shape(file, _TABLE)
    file.check_cells(cells)
    nodes, units = read_degrees(file, options, "lonVertex", "latVertex", "radians")
    is_planar = file.text(None, "on_a_sphere").upper() == "NO"
    if is_planar and not nodes[1].any():
        raise file.error("this MPAS mesh is planar, and has no longitudes and latitudes.")
    used = leading_slots(file, "nEdgesOnCell", cells, slots)
    corners = connect(file, _TABLE, file.integers(_TABLE), used, nodes, first=1)
    outline = Outline((cells,), corners=corners, dimensions=file.dimensions(_TABLE)[:1])
    if "lonCell" in file and file.shape("lonCell") == (cells,):
        outline.centres, _ = read_degrees(file, options, "lonCell", "latCell", units)
    if options.own_area and "areaCell" in file:
        # Meshes on the unit sphere also call their areas square metres.
        radius = options.radius or file.number(None, "sphere_radius", 0) or EARTH_RADIUS
        outline.area = per_cell(file, "areaCell", cells) / radius / radius
        outline.radius = radius
    return outline
