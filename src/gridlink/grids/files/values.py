"""A variable's values, brought into the order of a grid's cells."""

import math
from collections.abc import Iterator, Mapping
from functools import partial

import numpy as np

from gridlink.grids.arrays import Floats, Ints
from gridlink.grids.edges import SINGLE_PRECISION
from gridlink.grids.files import nemo, rotated
from gridlink.grids.files.coordinates import Coordinates, Survey, is_rotated, space_dimensions
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.outline import LonLat, Outline
from gridlink.grids.files.units import spelling
from gridlink.grids.placement import misplacement
from gridlink.grids.readings import replaceable


def arranged(
    file: File,
    name: str,
    dimensions: tuple[str, ...],
    at: Mapping[str, int | slice] | None = None,
    *,
    valid_range: bool = False,
    as_field: bool = False,
) -> Floats:
    """A variable with its axes in this order, at `at` or the first index of any other dimension."""
    own = file.dimensions(name)
    if len(set(own)) != len(own) or len(set(dimensions) & set(own)) != len(dimensions):
        raise file.error(f'"{name}" has dimensions {own}, but the grid has {dimensions}.')
    picks = {d: (at or {}).get(d, 0) for d in own if d not in dimensions or d in (at or {})}
    kept = [dimension for dimension in own if dimension in dimensions]
    values = file.numbers(name, picks, valid_range=valid_range, as_field=as_field)
    return values.transpose([kept.index(dimension) for dimension in dimensions])


def data_on(
    file: File,
    name: str,
    dimensions: tuple[str, ...],
    at: Mapping[str, int],
    cells: Ints | None,
    as_field: bool = False,
) -> Floats:
    """A field's values on some cells, or flat on all. For a few, only boxes round them are read."""
    shape = [file.sizes(name)[dimension] for dimension in dimensions]
    read = partial(arranged, file, name, dimensions, valid_range=True, as_field=as_field)
    if cells is None or len(shape) != 2 or not 0 < 4 * cells.size < math.prod(shape):
        whole = read(at).ravel()
        return whole if cells is None else whole[cells]
    values, (row, column) = np.empty(cells.shape), np.divmod(cells, shape[1])
    western = 2 * column < shape[1]  # A region may lie across the file's two ends.
    for half in (half for half in (western, ~western) if half.any()):
        y, x = row[half], column[half]
        box = {d: slice(k.min(), k.max() + 1) for d, k in zip(dimensions, (y, x), strict=True)}
        found = read({**at, **box})
        values[half] = found[y - y.min(), x - x.min()]
    return values


def axis_values(file: File, dimension: str) -> Floats | None:
    is_axis = dimension in file and file.dimensions(dimension) == (dimension,)
    return file.numbers(dimension) if is_axis and file.is_numeric(dimension) else None


def cell_dimensions(file: File, name: str, outline: Outline, same_file: bool) -> tuple[str, ...]:
    """The dimensions of a variable that run over a grid's cells, if it is really on that grid."""
    dimensions = fitting_dimensions(file, name, outline, same_file)
    check_place(file, name, dimensions, outline, same_file)
    return dimensions


def on_cells(file: File, name: str, outline: Outline, same_file: bool) -> Floats:
    return arranged(file, name, cell_dimensions(file, name, outline, same_file))


def fitting_dimensions(file: File, name: str, outline: Outline, same_file: bool) -> tuple[str, ...]:
    """The dimensions of a variable that have a grid's shape, in the grid's order."""
    sizes = file.sizes(name)
    is_named = bool(outline.dimensions) and set(outline.dimensions) <= set(sizes)
    if same_file and is_named:
        return outline.dimensions
    wanted = [n for n in outline.shape if n != 1]
    for dimensions in candidates(file, name, outline):
        found = [sizes[d] for d in dimensions if sizes[d] != 1]
        is_flat = 1 in (len(found), len(wanted)) and math.prod(found) == outline.size
        if found == wanted or is_flat:
            return dimensions
    raise file.error(
        f'"{name}" has shape {file.shape(name)}, but the grid has shape {outline.shape}.'
    )


@replaceable
def candidates(file: File, name: str, outline: Outline) -> list[tuple[str, ...]]:
    """The dimensions that may be the grid's, with the likeliest first."""
    if grids := Survey(file).grids_of(name):
        spanned = [grid.dimensions[::way] for grid in grids for way in (1, -1)]
        return sorted(spanned, key=lambda dimensions: dimensions != outline.dimensions)
    is_named = bool(outline.dimensions) and set(outline.dimensions) <= set(file.dimensions(name))
    return [outline.dimensions] * is_named + by_position(file, name, outline)


def by_position(file: File, name: str, outline: Outline) -> list[tuple[str, ...]]:
    own = file.dimensions(name)
    flat = [(d,) for d, n in zip(own, file.shape(name), strict=True) if n == outline.size]
    return [*(own[start:] for start in reversed(range(len(own)))), *flat]


@replaceable
def check_place(
    file: File, name: str, dimensions: tuple[str, ...], outline: Outline, same_file: bool
) -> None:
    """Refuse values whose own coordinates say that they are flipped, shifted or from elsewhere."""
    says_where = file.text(name, "coordinates") or nemo.point_of(file, name)
    if same_file and dimensions == outline.dimensions and not says_where:
        return
    grids = [g for g in Survey(file).grids_of(name) if set(g.dimensions) == set(dimensions)]
    places = [found for grid in grids if (found := points_of(file, name, grid, dimensions))]
    if places:
        cells = outline.cells()
        faults = [misplacement(cells, cells.index, *points) for points in places]
        fault = faults[0] if all(faults) else ""
    else:
        fault = _other_axis(file, dimensions, outline)
    if fault:
        raise file.error(f'"{name}" is not on this grid: {fault}. Flip, shift or regrid it first.')
    if grids and not places and not _has_same_axes(file, dimensions, outline):
        raise file.error(
            f'"{name}" lies on the rotated axes "{grids[0].lon}" and "{grids[0].lat}", but no '
            "rotated_latitude_longitude mapping says where their pole is. Add the grid's."
        )


def points_of(
    file: File, name: str, grid: Coordinates, dimensions: tuple[str, ...], cells: Ints | None = None
) -> LonLat | None:
    """Where a variable's values are, flat; None if they are about a pole that is not given."""
    lon, lat = (spread(file, axis, dimensions, True, cells) for axis in (grid.lon, grid.lat))
    is_axes = set(space_dimensions(file, grid.lon)) != set(space_dimensions(file, grid.lat))
    if not (rotated.applies(file, grid.lon, [name]) if is_axes else is_rotated(file, grid.lon)):
        return lon, lat
    mapping = rotated.find_mapping(file, [name])
    return rotated.unrotated(file, mapping, lon, lat) if mapping else None


def spread(
    file: File,
    name: str,
    dimensions: tuple[str, ...],
    as_degrees: bool = False,
    cells: Ints | None = None,
) -> Floats:
    """A coordinate's value for each cell, or for these, flat."""
    sizes = file.sizes(name)
    values = arranged(file, name, tuple(d for d in dimensions if d in sizes))
    if as_degrees and spelling(file, name)[:3] == "rad":
        values = np.degrees(values)
    values = values.reshape([sizes.get(d, 1) for d in dimensions])
    whole = np.broadcast_to(values, [file.length(d) or 0 for d in dimensions])
    return whole.ravel() if cells is None else np.asarray(whole.flat[cells])


def _axis_pairs(
    file: File, dimensions: tuple[str, ...], outline: Outline
) -> Iterator[tuple[str, Floats, Floats]]:
    """Each dimension that has values in both files: its name, this file's and the grid's."""
    for dimension, name, ours in zip(dimensions, outline.dimensions, outline.axes, strict=False):
        theirs = axis_values(file, dimension) if dimension == name else None
        if theirs is not None and ours is not None and theirs.shape == ours.shape:
            yield dimension, theirs, ours


def _other_axis(file: File, dimensions: tuple[str, ...], outline: Outline) -> str:
    """Axes of unknown meaning may differ in origin and unit, but not in their order."""
    for dimension, theirs, ours in _axis_pairs(file, dimensions, outline):
        if (np.argsort(theirs, kind="stable") != np.argsort(ours, kind="stable")).any():
            return (
                f'its "{dimension}" runs from {theirs[0]:g} to {theirs[-1]:g}, but the grid\'s '
                f"from {ours[0]:g} to {ours[-1]:g}"
            )
    return ""


def _has_same_axes(file: File, dimensions: tuple[str, ...], outline: Outline) -> bool:
    pairs = _axis_pairs(file, dimensions, outline)
    same = [abs(theirs - ours).max() <= SINGLE_PRECISION for _, theirs, ours in pairs]
    return len(same) == len(dimensions) and all(same)
