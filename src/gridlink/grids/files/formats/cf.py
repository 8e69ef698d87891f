"""CF files: one-dimensional axes, two-dimensional coordinates or a list of cells."""

import math

import numpy as np

from gridlink.grids.arrays import Floats
from gridlink.grids.files import corners, nemo, rotated
from gridlink.grids.files.coordinates import (
    Coordinates,
    Survey,
    bounds_of,
    refuse_nominal,
    space_dimensions,
)
from gridlink.grids.files.masks import gathered_mask, implied_mask, is_marked_area, measures
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import LonLat, Outline, quadrilaterals
from gridlink.grids.files.units import angle_units, in_degrees, steradians
from gridlink.grids.files.values import arranged, axis_values
from gridlink.grids.polygons import vectors

OPTIONS = ("variable", "lon", "lat", "bounds")


def recognises(file: File) -> bool:
    return True


def read(file: File, options: Options) -> Outline:
    survey = Survey(file)
    grid = survey.choose(options)
    sizes = file.sizes(grid.lon) | file.sizes(grid.lat)
    file.check_cells(math.prod(sizes[dimension] for dimension in grid.dimensions))
    if len(space_dimensions(file, grid.lon)) < len(grid.dimensions):
        outline = _from_axes(file, options, grid)
    else:
        outline = _from_cells(file, options, survey, grid)
    outline.dimensions = grid.dimensions
    outline.axes = tuple(axis_values(file, dimension) for dimension in grid.dimensions)
    if options.own_mask:
        outline.mask = (
            implied_mask(file, grid.variables, grid.dimensions)
            if grid.variables
            else gathered_mask(file, grid.dimensions)
        )
    if options.own_area:
        outline.area = own_area(file, options, grid.variables, grid.dimensions)
    return outline


def own_area(
    file: File, options: Options, variables: list[str], dimensions: tuple[str, ...]
) -> Floats | None:
    """The cell areas that the variables name, or else the only ones on these dimensions."""
    areas = measures(file, variables) or [n for n in file.names if is_marked_area(file, n)]
    found = {n for n in areas if sorted(space_dimensions(file, n)) == sorted(dimensions)}
    if len(found) != 1:
        return None
    name = found.pop()
    return steradians(file, options, name, arranged(file, name, dimensions))


def _axes(
    file: File, options: Options, names: tuple[str, str]
) -> tuple[LonLat, tuple[Floats | None, Floats | None]]:
    """The centres of two axes and, where the file has them, their bounds."""
    lon, lat = (arranged(file, name, space_dimensions(file, name)) for name in names)
    centres, units = in_degrees(file, options, names, (lon, lat))
    lon_bounds, lat_bounds = (_axis_bounds(file, options, name, units) for name in names)
    return centres, (lon_bounds, lat_bounds)


def _axis_bounds(file: File, options: Options, axis: str, units: str) -> Floats | None:
    name = bounds_of(file, axis) if options.bounds else ""
    if not name:
        return None
    (dimension,) = space_dimensions(file, axis)
    count = file.sizes(axis)[dimension]
    others = _slots(file, name, (dimension,))
    sizes = [file.sizes(name)[other] for other in others]
    if dimension in file.dimensions(name) and sizes == [2]:
        bounds = arranged(file, name, (dimension, *others))
    elif dimension not in file.dimensions(name) and sizes == [count + 1]:
        edges = arranged(file, name, others)
        bounds = np.column_stack([edges[:-1], edges[1:]])
    else:
        raise _misfit(file, name, axis)
    radians = (angle_units(file, options, name) or units) == "radians"
    return np.degrees(bounds) if radians else bounds


def _slots(file: File, bounds: str, dimensions: tuple[str, ...]) -> tuple[str, ...]:
    """The dimensions that bounds have beyond the grid's. xarray adds ones of length 1."""
    sizes = file.sizes(bounds)
    return tuple(d for d in space_dimensions(file, bounds) if d not in dimensions and sizes[d] != 1)


def _misfit(file: File, bounds: str, coordinate: str) -> Exception:
    return file.error(
        f'the bounds "{bounds}" have shape {file.shape(bounds)}, which does not fit '
        f'"{coordinate}", of shape {file.shape(coordinate)}. Give bounds = false to ignore them.'
    )


def _from_axes(file: File, options: Options, grid: Coordinates) -> Outline:
    names = (grid.lon, grid.lat)
    if not rotated.applies(file, grid.lon, grid.variables):
        if not options.lon:
            refuse_nominal(file, grid)
        return corners.rectilinear(file, names, *_axes(file, options, names))
    mapping = rotated.required_mapping(file, *names, grid.variables)
    return rotated.outline(file, mapping, names, *_axes(file, options, names))


def _from_cells(file: File, options: Options, survey: Survey, grid: Coordinates) -> Outline:
    names = (grid.lon, grid.lat)
    lon, lat = (arranged(file, name, grid.dimensions) for name in names)
    default = "degrees" if nemo.point_of(file, grid.lon) else ""
    centres, units = in_degrees(file, options, names, (lon, lat), default)
    centres = rotated.true_points(file, names, grid.variables, centres)
    bounds = (bounds_of(file, grid.lon), bounds_of(file, grid.lat))
    if not (options.bounds and all(bounds)):
        exact = _rotated_corners(file, options, survey, grid, centres)
        return exact or corners.from_centres(file, names, centres)

    x, y = (_cell_bounds(file, *pair, grid.dimensions) for pair in zip(bounds, names, strict=True))
    if x.shape != y.shape:
        raise _misfit(file, bounds[1], grid.lat)
    found, _ = in_degrees(file, options, bounds, (x, y), units)
    found = rotated.true_points(file, names, grid.variables, found)
    return Outline(lon.shape, corners=found, centres=centres)


def _cell_bounds(file: File, name: str, coordinate: str, dimensions: tuple[str, ...]) -> Floats:
    """One coordinate of the corners, from a list for each cell or a lattice of nodes."""
    slots, sizes = _slots(file, name, dimensions), file.sizes(name)
    if len(slots) == 1 and set(dimensions) <= set(sizes) and sizes[slots[0]] >= 3:
        return arranged(file, name, dimensions + slots).reshape(-1, sizes[slots[0]])
    lattice = [file.sizes(coordinate)[dimension] + 1 for dimension in dimensions]
    if len(slots) == 2 and [sizes[dimension] for dimension in slots] == lattice:
        return quadrilaterals(arranged(file, name, slots))
    raise _misfit(file, name, coordinate)


def _rotated_corners(
    file: File, options: Options, survey: Survey, grid: Coordinates, centres: LonLat
) -> Outline | None:
    """The exact cells of a rotated grid, if its axes and pole give the file's true centres."""
    mapping = rotated.find_mapping(file, grid.variables)
    lons = [name for name in survey.lons if survey.dimensions[name] == grid.dimensions[1:]]
    lats = [name for name in survey.lats if survey.dimensions[name] == grid.dimensions[:1]]
    if not (mapping and len(grid.dimensions) == 2 and lons and lats):
        return None
    names = (lons[0], lats[0])
    axes, bounds = _axes(file, options, names)
    outline = rotated.outline(file, mapping, names, axes, bounds)
    assert outline.centres is not None
    apart = vectors(*outline.centres) - vectors(*centres)
    step = np.radians(abs(np.diff(axes[1])).min(initial=1))
    return None if (abs(apart) > 0.05 * step).any() else outline
