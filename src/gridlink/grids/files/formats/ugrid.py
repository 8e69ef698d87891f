"""UGRID meshes. The cells are the faces of a two-dimensional topology, or lie round its nodes."""

import math

import numpy as np

from gridlink.grids.files import dual, rotated
from gridlink.grids.files.coordinates import Survey
from gridlink.grids.files.formats.cf import own_area
from gridlink.grids.files.masks import implied_mask
from gridlink.grids.files.netcdf import File, listing
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import Outline, connect, table_shape
from gridlink.grids.files.units import read_degrees
from gridlink.grids.readings import replaceable

OPTIONS = ("grid", "variable", "lon", "lat", "location")

_PARTS = (
    "node_coordinates",
    "face_coordinates",
    "face_node_connectivity",
    "face_edge_connectivity",
    "face_face_connectivity",
)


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
    nodes = rotated.true_points(file, names, survey.data, nodes)
    first = int(file.number(name, "start_index", 0))
    corners = connect(file, name, table, table >= 0, nodes, first)
    dimension = {"face": faces, "node": file.dimensions(names[0])[0]}
    data = {
        location: [
            variable
            for variable in ([options.variable] if options.variable else survey.data)
            if spanned in file.dimensions(variable)
            and file.text(variable, "mesh") in (mesh, "")
            and not _describes(file, mesh, variable, names)
        ]
        for location, spanned in dimension.items()
    }
    location = location_of(file, options, mesh, data)
    on_mesh = [variable for variable in data[location] if file.text(variable, "mesh")]
    if location == "node":
        is_whole = np.isfinite(corners[0]).any(axis=1, keepdims=True)
        corners = dual.corners(file, table - first, (table >= 0) & is_whole, nodes)
        outline = Outline(nodes[0].shape, corners=corners, centres=nodes)
    else:
        outline = Outline((cells,), corners=corners)
        centres = _lon_lat(survey, mesh, "face")
        if centres and math.prod(file.shape(centres[0])) == cells:
            points, _ = read_degrees(file, options, *centres, units)
            outline.centres = rotated.true_points(file, centres, survey.data, points)
    outline.dimensions = (dimension[location],)
    if options.own_mask:
        outline.mask = implied_mask(file, on_mesh, outline.dimensions)
    if options.own_area:
        outline.area = own_area(file, options, on_mesh, outline.dimensions)
    if location == "node" and options.own_mask:
        has_faces = np.isfinite(corners[0][:, 0])
        outline.mask = has_faces if outline.mask is None else has_faces & outline.mask
    return outline


def _describes(file: File, mesh: str, variable: str, nodes: tuple[str, str]) -> bool:
    """Whether a variable is a part of the mesh, and not data on it."""
    parts = " ".join(file.text(mesh, key) for key in _PARTS).split()
    return variable in (*nodes, *parts) or bool(file.text(variable, "cf_role"))


@replaceable
def location_of(file: File, options: Options, mesh: str, data: dict[str, list[str]]) -> str:
    """Whether the model's values are on the faces or the nodes."""
    if options.variable:
        held = [location for location in data if data[location]]
        if not held or options.location not in (None, held[0]):
            lies = file.text(options.variable, "location") or "of something else"
            raise file.error(
                f'"{options.variable}" lies on each {lies}, but the cells are '
                f"{options.location or 'faces or node'}s."
            )
        return held[0]
    if not options.location and data["node"] and not data["face"]:
        raise file.error(
            f'the only data of "{mesh}" is on its nodes: {listing(data["node"], 3)}. Give '
            'location = "node" for a cell round each node, or location = "face" if the model '
            "numbers its values by the faces."
        )
    return options.location or "face"


def _meshes(file: File) -> list[str]:
    return [name for name in file.names if file.text(name, "face_node_connectivity")]


def _choose(file: File, options: Options) -> str:
    meshes = _meshes(file)
    wanted = options.grid
    if options.variable:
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
