"""The part of a grid whose centres lie in a box. Its cells are the grid's own."""

from collections.abc import Iterable
from itertools import compress

import numpy as np
from msgspec import structs

from gridlink import Grid
from gridlink.apps.choices import Box
from gridlink.errors import ConfigError
from gridlink.geometry import Bools, Cells, Floats, Ints
from gridlink.spec import SCALARS, Coupling


def refuse_global_reads(couplings: Iterable[Coupling]) -> None:
    """They would put what the rest of the globe has into the region's cells."""
    for part in (part for coupling in couplings for part in coupling.each_part()):
        for name in part.input.fields if part.input.grid != SCALARS else ():
            if part.input.strays != "drop" or part.input.conserve_of(name):
                key = "strays" if part.input.strays != "drop" else "conserve"
                raise ConfigError(
                    f'{part.key}: with `{key}`, --region would gather the "{name}" of the whole '
                    "grid into its own cells. Leave out one of the two."
                )


def within(grid: Grid, box: Box) -> Grid:
    """A curvilinear grid keeps whole rows and columns, in which the other cells are masked."""
    west, east, south, north = box
    cells = grid.cells()
    lon, lat = cells.centres()
    inside = ((lon - west) % 360 <= east - west) & (south <= lat) & (lat <= north)
    if not (exists := inside & cells.mask).any():
        raise ConfigError(
            f"--region {west:g},{east:g},{south:g},{north:g} has the centre of no unmasked cell. "
            "Widen it, or give it cells of its own, as in --grid 40x30."
        )
    if grid.is_of_points:
        names = grid.names and [*compress(grid.names, inside)]
        return Grid.points(lon[inside], lat[inside], cells.mask[inside], names=names)
    if not grid.is_rectilinear:  # Land counts, since a coast may move, unless it was left blank.
        inside &= cells.mask | (cells.area() > 0)
    elif (np.diff(np.flatnonzero(inside.reshape(grid.shape).any(0))) > 1).any():
        inside &= _once(cells)  # Across the ends, repeated columns are in the way.
    index = _enclosing(inside.reshape(grid.shape))
    if grid.is_rectilinear:
        index = index[:, inside[index].any(0)]

    def part(values: Floats | None) -> Floats | None:
        return None if values is None else values[index]

    mask, area = exists[index], part(cells.model_area)
    if not grid.is_rectilinear:
        corners, centres = (cells.lon[index], cells.lat[index]), (lon[index], lat[index])
        region = Grid.polygons(
            *corners, mask, centres=centres, model_area=area, parallels=grid.parallels
        )
        region.is_region = True
        return region
    rows, columns = index[:, 0] // grid.shape[1], index[0] % grid.shape[1]
    along = np.unwrap(lon[index[0]], period=360) if columns[0] > columns[-1] else lon[index[0]]
    turns = 360 * np.round((along - lon[index[0]]) / 360)
    begins, ends = grid.lon[columns] + turns, grid.lon[columns + 1] + turns
    if not np.allclose(begins[1:], ends[:-1], 0, 1e-4):
        raise ConfigError(
            "--region lies across the ends of a grid whose first and last columns do not meet. "
            "Keep to one side, or give it cells of its own, as in --grid 40x30."
        )
    edges = np.append(begins, ends[-1]), grid.lat[rows[0] : rows[-1] + 2]
    lines = lon[index[0]] + turns, lat[index[:, 0]]
    return Grid.rectilinear(*edges, mask, centres=lines, model_area=area)


def _once(cells: Cells) -> Bools:
    """The cells of a rectilinear grid, but of like columns only the one that is least masked."""
    rows, width = cells.shape
    original = structs.replace(cells, mask=np.ones_like(cells.mask)).originals[:width]
    best = np.argsort(-cells.mask.reshape(rows, width).sum(0), kind="stable")
    kept = best[np.unique(original[best], return_index=True)[1]]
    return np.tile(np.isin(np.arange(width), kept), rows)


def _enclosing(inside: Bools) -> Ints:
    """The indices of the least block that has these cells. Its columns may wrap round."""
    if inside.ndim != 2:
        return np.flatnonzero(inside)
    rows, columns = (np.flatnonzero(inside.any(axis)) for axis in (1, 0))
    width = inside.shape[1]
    gaps = np.diff(columns, prepend=columns[-1] - width)
    kept = (columns[gaps.argmax()] + np.arange(width - gaps.max() + 1)) % width
    return np.asarray(np.arange(rows[0], rows[-1] + 1)[:, None] * width + kept)
