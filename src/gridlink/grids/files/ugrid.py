"""UGRID meshes. The cells are the faces of a two-dimensional topology."""

import math

from gridlink.grids.files.cf import own_area
from gridlink.grids.files.coordinates import Survey
from gridlink.grids.files.masks import implied_mask
from gridlink.grids.files.netcdf import File, listing
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import Outline, connect, table_shape
from gridlink.grids.files.units import read_degrees

OPTIONS = ("grid", "variable", "lon", "lat")


def recognises(file: File) -> bool:
    return bool(_meshes(file))


def read(file: File, options: Options) -> Outline:
    mesh = _choose(file, options)
    name = file.text(mesh, "face_node_connectivity")
    shape, dimensions = table_shape(file, name), file.dimensions(name)
    transposed = file.text(mesh, "face_dimension") == dimensions[1]
    cells, faces = shape[transposed], dimensions[transposed]
    file.check_cells(cells)
    if cells <= 4 < shape[not transposed] and not file.text(mesh, "face_dimension"):
        raise file.error(f'"{name}" has shape {shape}, but "{mesh}" names no face_dimension.')
    table = file.integers(name).T if transposed else file.integers(name)

    survey = Survey(file)
    names = (options.lon, options.lat) if options.lon else _lon_lat(survey, mesh, "node")
    if names is None:
        raise file.error(
            f'the node_coordinates of "{mesh}" are not marked as longitude and latitude. If the '
            'file has those, give lon = "NAME", lat = "NAME".'
        )
    nodes, units = read_degrees(file, options, *names)
    first = int(file.number(name, "start_index", 0))
    corners = connect(file, name, table, table >= 0, nodes, first)
    outline = Outline((cells,), corners=corners, dimensions=(faces,))

    centres = _lon_lat(survey, mesh, "face")
    if centres and math.prod(file.shape(centres[0])) == cells:
        outline.centres, _ = read_degrees(file, options, *centres, units)
    on_faces = [
        data
        for data in ([options.variable] if options.variable else survey.data)
        if file.text(data, "mesh") == mesh
        and faces in file.dimensions(data)
        and not file.text(data, "cf_role")
    ]
    if options.own_mask:
        outline.mask = implied_mask(file, on_faces, (faces,))
    if options.own_area:
        outline.area = own_area(file, options, on_faces, (faces,))
    return outline


def _meshes(file: File) -> list[str]:
    return [name for name in file.names if file.text(name, "face_node_connectivity")]


def _choose(file: File, options: Options) -> str:
    meshes = _meshes(file)
    wanted = options.grid
    if options.variable:
        location = file.text(options.variable, "location")
        if location not in ("", "face"):
            raise file.error(f'"{options.variable}" lies on each {location}; cells are faces.')
        wanted = wanted or file.text(options.variable, "mesh")
    if wanted in meshes or (len(meshes) == 1 and not wanted):
        return wanted or meshes[0]
    if not meshes:
        raise file.error("there is no UGRID mesh with faces.")
    raise file.error(f'the meshes with faces are {listing(meshes)}. Choose with grid = "NAME".')


def _lon_lat(survey: Survey, mesh: str, location: str) -> tuple[str, str] | None:
    """The longitude and latitude among a mesh's coordinates, which may come in any order."""
    listed = survey.file.text(mesh, f"{location}_coordinates").split()
    lons = [name for name in listed if name in survey.lons]
    lats = [name for name in listed if name in survey.lats]
    return (lons[0], lats[0]) if len(lons) == len(lats) == 1 else None
