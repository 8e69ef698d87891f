"""A variable's values, brought into the order of a grid's cells."""

import math
from collections.abc import Mapping

import numpy as np

from gridlink.grids.arrays import Floats
from gridlink.grids.files.coordinates import Survey
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.outline import Outline
from gridlink.grids.files.units import spelling
from gridlink.grids.polygons import vectors


def arranged(
    file: File,
    name: str,
    dimensions: tuple[str, ...],
    at: Mapping[str, int] | None = None,
    *,
    valid_range: bool = False,
) -> Floats:
    """A variable with its axes in this order, at `at` or the first index of any other dimension."""
    own = file.dimensions(name)
    if len(set(own)) != len(own) or len(set(dimensions) & set(own)) != len(dimensions):
        raise file.error(f'"{name}" has dimensions {own}, but the grid has {dimensions}.')
    picks = {d: (at or {}).get(d, 0) for d in own if d not in dimensions}
    kept = [dimension for dimension in own if dimension in dimensions]
    values = file.numbers(name, picks, valid_range=valid_range)
    return values.transpose([kept.index(dimension) for dimension in dimensions])


def cell_dimensions(file: File, name: str, outline: Outline, same_file: bool) -> tuple[str, ...]:
    """The dimensions of a variable that run over a grid's cells, in the grid's order."""
    sizes = file.sizes(name)
    if same_file and outline.dimensions and set(outline.dimensions) <= set(sizes):
        return outline.dimensions

    own, shape = file.dimensions(name), file.shape(name)
    grids = Survey(file).grids_of(name)
    located = grids[0] if len(grids) == 1 else None
    options = [own[start:] for start in reversed(range(len(own)))]
    options += [(d,) for d, n in zip(own, shape, strict=True) if n == outline.size]
    if located:
        options = [located.dimensions, located.dimensions[::-1]]
    wanted = [n for n in outline.shape if n != 1]
    for dimensions in options:
        found = [sizes[d] for d in dimensions if sizes[d] != 1]
        is_flat = 1 in (len(found), len(wanted)) and math.prod(found) == outline.size
        if found == wanted or is_flat:
            if located:
                _check_place(file, name, (located.lon, located.lat), dimensions, outline)
            return dimensions
    raise file.error(f'"{name}" has shape {shape}, but the grid has shape {outline.shape}.')


def on_cells(file: File, name: str, outline: Outline, same_file: bool) -> Floats:
    return arranged(file, name, cell_dimensions(file, name, outline, same_file))


def _check_place(
    file: File, name: str, names: tuple[str, str], dimensions: tuple[str, ...], outline: Outline
) -> None:
    """Refuse values whose own coordinates say that they are flipped, shifted or from elsewhere."""
    if outline.centres is None or outline.size < 2:
        return
    theirs = []
    for coordinate in names:
        sizes = file.sizes(coordinate)
        values = arranged(file, coordinate, tuple(d for d in dimensions if d in sizes))
        values = values.reshape([sizes.get(dimension, 1) for dimension in dimensions])
        theirs.append(np.degrees(values) if spelling(file, coordinate)[:3] == "rad" else values)
    if file.text(names[0], "standard_name") == "grid_longitude" or names[0] == "rlon":
        return
    lon, lat = (values.ravel() for values in np.broadcast_arrays(*theirs))
    ours = vectors(outline.centres[0].ravel(), outline.centres[1].ravel())
    step = np.linalg.norm(np.diff(ours, axis=0), axis=1)
    reach = 0.25 * np.maximum(np.append(step, step[-1]), np.append(step[0], step))
    apart = np.linalg.norm(vectors(lon, lat) - ours, axis=1) > reach + 1e-6
    # Models blank or move the coordinates of land, so some may differ; a flip moves nearly all.
    if apart.mean() > 0.5:
        cell = apart.argmax()
        here = [values.flat[cell] for values in outline.centres]
        raise file.error(
            f'"{name}" is not on this grid: its cell {cell} is at {lon[cell]:g}°E {lat[cell]:g}°N, '
            f"but the grid's is at {here[0]:g}°E {here[1]:g}°N. Flip, shift or regrid it first."
        )
