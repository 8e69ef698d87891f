"""How a map file describes its two grids, and whether they are the run's."""

import math
from itertools import permutations
from typing import NamedTuple

import numpy as np

from gridlink.grids import polygons
from gridlink.grids.arrays import Bools, Floats, Ints, dot, unit
from gridlink.grids.cells import Cells
from gridlink.grids.edges import SINGLE_PRECISION
from gridlink.grids.files.netcdf import File
from gridlink.grids.search import coinciding
from gridlink.regrid.map_checks import REMAKE
from gridlink.regrid.map_index import index_of

_ASTRAY = 0.25
"""A centre that is further from the grid's than this share of the cell's diameter is another's."""


class Side(NamedTuple):
    """The variables that describe one of a map's grids."""

    role: str
    address: str
    size: str
    dims: str
    centres: tuple[str, str]
    corners: tuple[str, str]
    area: str
    fraction: str
    mask: str


def side_of(file: File, role: str) -> Side:
    p, s, address = ("src", "a", "col") if role == "source" else ("dst", "b", "row")
    if "S" in file:
        places = (f"xc_{s}", f"yc_{s}"), (f"xv_{s}", f"yv_{s}")
        of_cells = [f"{name}_{s}" for name in ("area", "frac", "mask")]
        return Side(role, address, f"n_{s}", f"{p}_grid_dims", *places, *of_cells)
    if "remap_matrix" not in file:
        raise file.error('this is not a map file: it has neither "S" nor "remap_matrix".')
    centres, corners = ((f"{p}_grid_{k}_lon", f"{p}_grid_{k}_lat") for k in ("center", "corner"))
    size, dims, *of_cells = (f"{p}_grid_{n}" for n in ("size", "dims", "area", "frac", "imask"))
    return Side(role, f"{p}_address", size, dims, centres, corners, *of_cells)


def per_cell(file: File, name: str, cells: int, wanted: Ints | None = None) -> Floats:
    """A row for each of the `wanted` cells, or for all."""
    if (shape := file.shape(name))[:1] != (cells,):
        raise file.error(f'"{name}" has shape {shape}, but its grid has {cells} cells.')
    if wanted is None:
        return file.numbers(name).reshape(cells, -1)
    batches, order = file.batches(name), np.argsort(wanted, kind="stable")
    found, ascending = np.empty((len(wanted), *shape[1:])), wanted[order]
    if (index := index_of(file.path)) and (stored := index.values(name, ascending)) is not None:
        found[order], batches = stored, []
    for batch in batches:
        first, last = np.searchsorted(ascending, [batch.start, batch.stop])
        if first < last:
            values = file.numbers(name, file.along(name, batch))
            found[order[first:last]] = values[ascending[first:last] - batch.start]
    return found.reshape(len(wanted), math.prod(shape[1:]))


def dims_of(file: File, side: Side) -> tuple[int, ...]:
    dims = tuple(map(int, file.integers(side.dims).ravel()[::-1])) if side.dims in file else ()
    return (length,) if not dims and (length := file.length(side.size)) is not None else dims


def size_of(file: File, side: Side) -> int:
    described = [name for name in (side.centres[0], side.corners[0], side.area) if name in file]
    if not described and not dims_of(file, side):
        raise file.error(f"this map does not describe its {side.role} grid. {REMAKE}")
    return math.prod(file.shape(described[0])[:1] if described else dims_of(file, side))


def check_grid(file: File, side: Side, cells: Cells) -> None:
    size, dims, stated = math.prod(cells.shape), dims_of(file, side), size_of(file, side)
    if stated != size or (
        len(dims) == len(cells.shape) == 2 and min(dims) > 1 and dims != cells.shape
    ):
        raise file.error(
            f"this map's {side.role} grid has {stated} cells, shaped {dims or (stated,)}, but the "
            f"run's has {size}, shaped {cells.shape}. Is it the map for the other direction?"
        )
    _check_places(file, side, cells.unmasked())


def areas_of(file: File, side: Side) -> Floats | None:
    """Of all its cells: as the map states them, or else from its corners."""
    if side.area in file and ((stated := file.numbers(side.area).ravel()) > 0).any():
        return stated
    if side.corners[0] not in file:
        return None
    lon, lat = (_degrees(file, name, file.shape(side.corners[0])[0]) for name in side.corners)
    polygons.tidy(lon, lat)
    return polygons.measure(lon, lat).area


def coincide(file: File, side: Side, cells: int) -> Bools:
    """For each cell: has an earlier one the same centre?"""
    if side.centres[0] not in file:
        return np.zeros(cells, bool)
    points = polygons.vectors(*(_degrees(file, name, cells)[:, 0] for name in side.centres))
    first = coinciding(np.nan_to_num(points), np.full(cells, np.radians(SINGLE_PRECISION)))
    return np.asarray(first != np.arange(cells))


def lie_apart(file: File, sources: Ints, targets: Ints) -> Bools:
    """For each pair of cells: do the map's corners show that they cannot overlap?"""
    sides, balls = (side_of(file, "source"), side_of(file, "target")), []
    if not len(sources) or any(side.corners[0] not in file for side in sides):
        return np.zeros(len(sources), bool)
    for side, cells in zip(sides, (sources, targets), strict=True):
        lon, lat = (_degrees(file, name, size_of(file, side), cells) for name in side.corners)
        polygons.tidy(lon, lat)
        corners = polygons.vectors(lon, lat)
        spokes = corners - corners.mean(axis=1, keepdims=True)
        balls.append((corners.mean(axis=1), np.sqrt(dot(spokes, spokes).max(axis=1))))
    (there, their_radius), (here, radius) = balls
    # Edges that follow parallels may leave a large cell's ball, by less than its radius squared.
    reach = their_radius * (1 + their_radius) + radius * (1 + radius)
    return np.asarray(dot(there - here, there - here) > reach**2)


def lie_elsewhere(file: File, sources: Ints, targets: Ints) -> bool:
    """Whether most of these sources lie on none of these targets, and the other way round."""
    sides = side_of(file, "source"), side_of(file, "target")
    if not len(sources) or any(side.centres[0] not in file for side in sides):
        return False
    points = []
    for side in sides:
        size = size_of(file, side)
        lon, lat = (_degrees(file, name, size, np.arange(size)) for name in side.centres)
        points.append(np.nan_to_num(polygons.vectors(lon, lat)[:, 0]))
    for (ours, own), (theirs, other) in permutations(zip(points, (sources, targets), strict=True)):
        sample = ours[own[:: -(-len(own) // 64)]]
        if np.isin([(theirs @ point).argmax() for point in sample], other).mean() >= 0.5:
            return False
    return True


def has_places(file: File, side: Side) -> bool:
    return side.centres[0] in file or side.corners[0] in file


def _check_places(file: File, side: Side, cells: Cells) -> None:
    """Models differ on what a centre is, so it is enough if the corners agree instead."""
    if not has_places(file, side):
        return
    found = None
    for names in (side.centres, side.corners):
        if not len(cells) or names[0] not in file:
            continue
        lon, lat = (_degrees(file, name, math.prod(cells.shape), cells.index) for name in names)
        allowed = _ASTRAY * np.radians(cells.diameters())
        if names is side.centres:
            apart = polygons.vectors(lon[:, 0], lat[:, 0]) - cells.points()
            allowed[np.abs(lat[:, 0]) > 89.999] /= _ASTRAY  # half cells centred on a pole
        else:
            polygons.tidy(lon, lat)
            apart = unit(polygons.measure(lon, lat).moment) - unit(cells.moments())
        astray = ~(dot(apart, apart) <= allowed**2)
        cells, found = cells.take(astray), (lon[astray], lat[astray])
    if len(cells) and found is not None:
        lon, lat = cells.centres()
        raise file.error(
            f"cell {cells.index[0]} of this map's {side.role} grid is near ({found[0][0, 0]:.6g}, "
            f"{found[1][0, 0]:.6g}), but the run's is centred on ({lon[0]:.6g}, {lat[0]:.6g}). "
            f"The map is for another grid, or another order of cells. {REMAKE}"
        )


def _degrees(file: File, name: str, cells: int, wanted: Ints | None = None) -> Floats:
    values = per_cell(file, name, cells, wanted)
    return np.degrees(values) if file.text(name, "units").lower().startswith("rad") else values
