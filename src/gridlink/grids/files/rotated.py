"""CF rotated-pole grids: rectilinear about another pole, so their corners are known exactly."""

import numpy as np

from gridlink.grids.arrays import Floats
from gridlink.grids.files.coordinates import is_rotated
from gridlink.grids.files.corners import rectilinear_edges, to_degrees
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.outline import LonLat, Outline, quadrilaterals
from gridlink.grids.polygons import vectors
from gridlink.grids.readings import replaceable


def find_mapping(file: File, variables: list[str]) -> str:
    """The rotated-pole mapping that the variables name, or the file's only one, or empty."""
    mappings = [
        name
        for name in file.names
        if file.text(name, "grid_mapping_name").lower() == "rotated_latitude_longitude"
    ]
    named = {word.rstrip(":") for v in variables for word in file.text(v, "grid_mapping").split()}
    mappings = [name for name in mappings if name in named] or mappings
    return mappings[0] if len(mappings) == 1 else ""


def outline(
    file: File,
    mapping: str,
    names: tuple[str, str],
    centres: LonLat,
    bounds: tuple[Floats | None, Floats | None],
) -> Outline:
    """The grid of two rotated axes."""
    shape = (centres[1].size, centres[0].size)
    file.check_cells(shape[0] * shape[1])
    nodes = unrotated(file, mapping, *np.meshgrid(*rectilinear_edges(file, names, centres, bounds)))
    corners = quadrilaterals(nodes[0]), quadrilaterals(nodes[1])
    return Outline(shape, corners=corners, centres=unrotated(file, mapping, *np.meshgrid(*centres)))


def unrotated(file: File, mapping: str, lon: Floats, lat: Floats) -> LonLat:
    """The true longitudes and latitudes of rotated ones."""
    pole = [file.number(mapping, f"grid_north_pole_{x}itude", np.nan) for x in ("long", "lat")]
    if np.isnan(pole).any():
        raise file.error(f'"{mapping}" lacks grid_north_pole_longitude or _latitude.')
    turn = file.number(mapping, "north_pole_grid_longitude", 0)

    # The rotated axes in true coordinates. The true pole lies at rotated longitude `turn`.
    z = vectors(np.array(pole[0]), np.array(pole[1]))
    x = vectors(np.array(pole[0] + 180), np.array(90 - pole[1]))
    y = np.cross(z, x)
    v = vectors(lon - turn, lat)
    return to_degrees(v[..., :1] * x + v[..., 1:2] * y + v[..., 2:] * z)


@replaceable
def applies(file: File, lon: str, variables: list[str]) -> bool:
    """Whether the axis `lon` of these variables is about another pole."""
    if is_rotated(file, lon):
        return True
    mapping, named = (
        find_mapping(file, variables),
        " ".join(file.text(v, "grid_mapping") for v in variables),
    )
    is_true = file.text(lon, "standard_name") == "longitude"
    if mapping and mapping in named:
        if is_true:  # Regridding tools leave the mapping behind, and other tools mislabel axes.
            raise file.error(
                f'"{lon}" has the standard_name longitude, but the data has the rotated pole '
                f'"{mapping}". Remove its grid_mapping, or call the axes grid_longitude and '
                "grid_latitude."
            )
        return True
    return "rotated" in named.lower() and not is_true and "east" not in file.text(lon, "units")


def required_mapping(file: File, lon: str, lat: str, variables: list[str]) -> str:
    if mapping := find_mapping(file, variables):
        return mapping
    raise file.error(
        f'"{lon}" and "{lat}" are rotated, but the file has neither true coordinates nor one '
        "rotated_latitude_longitude mapping that says where their pole is."
    )


@replaceable
def true_points(file: File, names: tuple[str, str], variables: list[str], points: LonLat) -> LonLat:
    """Points in the coordinates that these variables use, which may be rotated."""
    if not is_rotated(file, names[0]):
        return points
    return unrotated(file, required_mapping(file, *names, variables), *points)
