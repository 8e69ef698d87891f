"""Which of an array's dimensions counts a tile's columns, its rows or its levels, by their names.

A role is "x" for columns, "y" for rows, "z" for levels, "cell" for a list of cells, or empty.
"""

import re
from collections.abc import Hashable, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridlink.grids.cells import Cells
from gridlink.grids.placement import axis_of

_ROLES = {
    "x": r"[nr]?lon(g|gitude)?s?(_\w+)?|n?x[tuvhqcgf]?(_\w+)?|grid_xt?|n?i|west_east(_stag)?"
    r"|xi_(rho|u|v|psi)|col(umn)?s?|ncols|[ij]x|xdim|easting",
    "y": r"[nr]?lat(itude)?s?(_\w+)?|n?y[tuvhqcgf]?(_\w+)?|grid_yt?|n?j|south_north(_stag)?"
    r"|eta_(rho|u|v|psi)|n?rows?|[ij]y|ydim|northing",
    "z": r"[np]?lev(el)?s?(_\d+)*_*|depth\w?|n?z|n?cat(egory)?|nvertlevels|bottom_top"
    r"|s_(rho|w)",
    "cell": r"n?cells?|ncol|n?nodes?|n?points?",
}
"""`height` has none: it counts a model's levels, but an image's rows."""


class Tile(NamedTuple):
    """The axes of the `cells` that a rank joined with."""

    roles: tuple[str, ...]
    is_block: bool
    """Whether they truly run along rows and columns. If not, the last two stand for those."""


def tile_of(cells: Cells, places: NDArray[Any]) -> Tile:
    if places.ndim < 2:
        return Tile(("cell",) * places.ndim, False)
    if len(cells.shape) == 2 and places.size:
        row, column = np.divmod(cells.index[places], cells.shape[1])
        found = {"x": _axis_along(column, row), "y": _axis_along(row, column)}
        single = [axis for axis, length in enumerate(places.shape) if length == 1]
        roles = {
            single.pop() if axis is None else axis: role
            for role, axis in found.items()
            if single or axis is not None
        }
        if len(roles) == 2:
            return Tile(tuple(roles.get(axis, "") for axis in range(places.ndim)), True)
    return Tile(("",) * (places.ndim - 2) + ("y", "x"), False)


def _axis_along(moving: NDArray[Any], still: NDArray[Any]) -> int | None:
    """That with the shortest steps. Only most must keep to a line, since a halo may wrap round."""
    lengths = {}
    for axis in range(moving.ndim):
        steps = abs(np.diff(moving, axis=axis))
        straight = (steps > 0) & (np.diff(still, axis=axis) == 0)
        if 2 * straight.sum() > straight.size:
            lengths[axis] = float(np.median(steps[straight]))
    return min(lengths, key=lengths.__getitem__, default=None)


def role_of(dimension: Hashable, attributes: Mapping[str, Any]) -> str:
    """`attributes` are those of the dimension's coordinate, if it has one."""
    name, axis = str(dimension).lower(), str(attributes.get("axis", "")).lower()
    by_name = next((role for role, names in _ROLES.items() if re.fullmatch(names, name)), "")
    if axis in ("x", "y", "z"):
        return axis
    own = axis_of(name, str(attributes.get("standard_name", "")))
    return own or by_name or "z" * ("positive" in attributes)


def is_doubtful(dimension: Hashable) -> bool:
    """In a model `i` counts columns, but in a matrix it counts rows."""
    return str(dimension).lower() in ("i", "j")


def is_nameless(dimension: Hashable) -> bool:
    """xarray's default, which only numbers the dimensions."""
    return bool(re.fullmatch(r"dim_\d+", str(dimension)))
