"""NEMO's mesh files, where only a variable's name says which of the staggered points it lies on."""

import re

from gridlink.grids.files.netcdf import File
from gridlink.grids.readings import replaceable

_NAMES = r"([tuvf])mask(?:util)?|ss([uvf])mask|(?:e[123]|e1e2|glam|gphi|ff_)([tuvf])w?(?:_0)?"


@replaceable
def point_of(file: File, name: str) -> str:
    """T, U, V or F, in lower case; empty if this is not such a variable."""
    found = re.fullmatch(_NAMES, name)
    is_nemo = "glamt" in file or "nav_lon" in file
    return "".join(filter(None, found.groups())) if found and is_nemo else ""


def is_staggered(file: File, name: str) -> bool:
    return point_of(file, name) not in ("", "t")


def coordinates_of(file: File, name: str) -> tuple[str, str] | None:
    """Those of a variable's own points, if `nav_lon` and `nav_lat` are not they."""
    point = point_of(file, name)
    if not point or (point == "t" and "nav_lon" in file):
        return None
    lon, lat = f"glam{point}", f"gphi{point}"
    if lon in file and lat in file:
        return lon, lat
    if "tmask" in file or "tmaskutil" in file or "e1t" in file:
        raise file.error(
            f'"{name}" lies on the {point.upper()} points, but their coordinates "{lon}" and '
            f'"{lat}" are not in the file. Use the whole mesh_mask.nc.'
        )
    return None
