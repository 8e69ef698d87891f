"""Polygons' edges that follow a box's meridian or circle of latitude, but for rounding.

Only an edge with both its ends on one such line counts, since among many corners some lie near a
line by chance. It is judged by itself, so the cells on its two sides agree.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.grids import edges, polygons
from gridlink.grids.arrays import Bools, Floats
from gridlink.grids.cells import Cells

Sides = Sequence[Floats]
"""For each corner, the lines to its west, east, south and north."""


def aligned(
    cells: Cells, sides: Sides, rounding: float, are_targets: bool
) -> tuple[Floats, Floats]:
    """The corners and the measures with which to clip the cells, so that they leave no slivers.

    A cell is cut only by the lines within its bounds. So a source keeps its shape, and is shared
    out whole within narrower bounds. A target's edge takes a detour along its line, and returns to
    the corners, which other cells have too.
    """
    own, table = np.stack([cells.lon, cells.lat]), cells.measures.table.copy()
    onto = _onto_lines(cells, sides, rounding)
    near = np.unique(np.nonzero(onto != own)[1])
    moves, path = _detours(own[:, near], onto[:, near], rounding)
    moved, path = near[moves], path[:, moves]
    if are_targets and len(moved):
        own = own.repeat(3, axis=-1)
        own[:, moved] = path.reshape(2, len(moved), -1)
        table[moved] = polygons.measure(*own[:, moved]).table
    polygons.Measures(table).box[moved] = polygons.measure(*path[..., 1]).box
    return polygons.vectors(*own), table


def _onto_lines(cells: Cells, sides: Sides, rounding: float) -> Floats:
    (west, east, south, north), bounds = sides, cells.boxes()
    most = np.minimum(rounding, (bounds[:, 1::2] - bounds[:, ::2]) / 100)  # No cell collapses.
    turn = 360 * np.rint((cells.lon - (west + east) / 2) / 360)
    lon = edges.onto(cells.lon, west + turn, east + turn, most[:, :1])
    lat = edges.onto(cells.lat, south, north, most[:, 1:])
    lon = np.where(_is_copy(cells.lon, lon, turn) & (np.abs(cells.lat) < 90), lon, cells.lon)
    return np.stack([lon, np.where(_is_copy(cells.lat, lat, 0), lat, cells.lat)])


def _is_copy(corner: Floats, line: Floats, turn: Floats | int) -> Bools:
    """Whether either is the other in 32 bits. The line was given as `turn` degrees less.

    An ocean's corners may scatter round whole degrees. Those stay, and its fractions stay exact.
    """
    is_rounded = np.abs((corner - turn).astype("f4") - (line - turn)) <= edges.ROUND_OFF
    return np.asarray(
        np.where(corner == corner.astype("f4"), corner == line.astype("f4"), is_rounded)
    )


def _detours(own: Floats, onto: Floats, rounding: float) -> tuple[Bools, Floats]:
    """Which cells have any; and for each corner, where the path arrives, turns and leaves."""
    across, up = np.abs((_following(onto) - onto + 180) % 360 - 180)
    on_pole = np.abs(own[1]) == 90
    across[on_pole | _following(on_pole)] = 0
    shift = np.maximum(np.abs(onto - own), np.abs(_following(onto - own)))
    # An edge bulges towards the pole. It must reach no row of which its shard would not know.
    bulge = np.degrees(np.radians(across) ** 2 * np.abs(np.sin(np.radians(2 * onto[1]))) / 16)
    follows = np.stack([across, up]) <= edges.ROUND_OFF
    follows &= (shift > 0) & (shift <= np.stack([edges.leeway(up, rounding), bulge / 2]))
    taken = follows | (own == _following(own)).all(axis=0)
    arrives = np.roll(taken, 1, axis=-1)
    path = [np.where(each, onto, own) for each in (arrives, arrives | taken, taken)]
    return np.asarray(follows.any(axis=(0, 2))), np.stack(path, axis=-1)


def _following(corners: NDArray[Any]) -> NDArray[Any]:
    return np.roll(corners, -1, axis=-1)
