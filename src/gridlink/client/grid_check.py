"""Whether a variable in a netCDF file lies on a grid, and which of its dimensions run over it."""

from pathlib import Path

import numpy as np

from gridlink.grids.arrays import Floats
from gridlink.grids.dimensions import is_doubtful, role_of
from gridlink.grids.files.coordinates import Survey, is_rotated
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.outline import Outline
from gridlink.grids.files.values import axis_values, fitting_dimensions, points_of, spread
from gridlink.grids.grid import Grid
from gridlink.grids.placement import axis_of, is_elsewhere, is_mirrored, misplacement

Dimensions = tuple[str, ...]


class GridCheck:
    """Finds a grid in files. Comparing coordinates is slow, so it is done once for each set."""

    def __init__(self, grid: Grid) -> None:
        sparse = grid.is_rectilinear and 4 * np.count_nonzero(grid.mask) < grid.size
        self._shape, self._index = grid.shape, np.flatnonzero(grid.mask) if sparse else None
        self._cells = grid.cells(self._index)
        self._found: dict[tuple[Path, Dimensions, str, str], Dimensions] = {}
        self._in_place: list[Floats] = []
        """The last coordinates that fitted. The files of a series mostly have the same."""

    def dimensions_in(self, file: File, variable: str) -> Dimensions:
        labels = file.text(variable, "coordinates"), file.text(variable, "grid_mapping")
        key = file.path, file.dimensions(variable), *labels
        if key not in self._found:
            problems = []
            for dimensions in _orders(file, variable, self._shape):
                problems.append(self._problem(file, variable, dimensions))
                if not problems[-1]:
                    self._found[key] = dimensions
                    break
            else:
                raise file.error(
                    f'"{variable}" is not on this grid: {problems[0]}. '
                    "Flip, shift or regrid it first."
                )
        return self._found[key]

    def _problem(self, file: File, variable: str, dimensions: Dimensions) -> str:
        survey, cells = Survey(file), self._cells
        pairs = [p for p in survey.grids_of(variable) if set(p.dimensions) == set(dimensions)]
        located = [
            found
            for pair in pairs
            if (found := points_of(file, variable, pair, dimensions, self._index))
        ]
        if not located:
            return self._problem_of_axes(file, variable, survey, dimensions)
        problem = ""
        for points in located:
            lon, lat = points if self._index is not None else (each[cells.index] for each in points)
            if self._in_place and all(map(np.array_equal, (lon, lat), self._in_place)):
                return ""
            if not (problem := misplacement(cells, np.arange(len(cells)), lon, lat)):
                self._in_place = [lon, lat]
                return ""
        return problem

    def _problem_of_axes(
        self, file: File, variable: str, survey: Survey, dimensions: Dimensions
    ) -> str:
        """With only a longitude or a latitude, or only the axes of a projection."""
        cells, places = self._cells, np.arange(len(self._cells))
        points = list(cells.centres())
        for n, names in enumerate((survey.lons, survey.lats)):
            for name in names:
                if set(survey.dimensions[name]) <= set(dimensions) and not is_rotated(file, name):
                    points[n] = spread(file, name, dimensions, True, cells.index)
        axes = own_axes(file, dimensions)
        if len(axes) == len(self._shape) == 2 and cells.is_whole:
            x, y = (spread(file, axes[axis], dimensions).reshape(self._shape) for axis in "xy")
            if is_mirrored(cells, places.reshape(self._shape), x, y):
                return f'"{axes["x"]}" or "{axes["y"]}" runs the other way'
        elif self._is_unclear(file, variable, dimensions):
            raise file.error(
                f'the grid is square, and nothing shows whether "{variable}" has its rows or its '
                f"columns first in {dimensions[::-1]}. Give it longitudes and latitudes, or name "
                'the dimension of the grid\'s rows "y", and put it before the other, "x".'
            )
        return misplacement(cells, places, *points) or self._other_order(file, dimensions)

    def _other_order(self, file: File, dimensions: Dimensions) -> str:
        """An `x` or `y` that is not called a longitude or a latitude may still hold them."""
        cells, places = self._cells, np.arange(len(self._cells))
        for name in dimensions if cells.rectilinear else ():
            role, is_own = role_in(file, name), name in own_axes(file, dimensions).values()
            if role not in ("x", "y") or is_own or axis_values(file, name) is None:
                continue
            in_degrees = (file.text(name, "units") or "deg").lower().startswith("deg")
            values = spread(file, name, dimensions, cells=cells.index)
            if in_degrees and is_elsewhere(cells, places, role, values):
                return f'"{name}" has the centres in another order (drop it if it only counts)'
        return ""

    def _is_unclear(self, file: File, variable: str, dimensions: Dimensions) -> bool:
        """Whether only names transpose it, and they may mislead: a curvilinear grid's rows are
        just the first dimension of its corners, and `i` may count either."""
        stored = tuple(d for d in file.dimensions(variable) if d in dimensions)
        if len(self._shape) != 2 or self._shape[0] != self._shape[1] or stored == dimensions:
            return False
        return not self._cells.rectilinear or any(map(is_doubtful, dimensions))


class NoGrid(GridCheck):
    """For scalars, whose variables have only time and levels."""

    def dimensions_in(self, file: File, variable: str) -> Dimensions:
        return ()


def own_axes(file: File, dimensions: Dimensions) -> dict[str, str]:
    """The dimensions that are the "x" and "y" of a rotated or projected grid."""
    named = {axis_of(d, file.text(d, "standard_name")): d for d in dimensions if d in file}
    return {axis: d for axis, d in named.items() if axis and file.dimensions(d) == (d,)}


def _orders(file: File, variable: str, shape: tuple[int, ...]) -> list[Dimensions]:
    """On a square grid, the shape does not say which dimension is the rows'."""
    found = fitting_dimensions(file, variable, Outline(shape), same_file=False)
    if len(found) != 2 or len(shape) != 2 or file.length(found[0]) != file.length(found[1]):
        return [found]
    if Survey(file).grids_of(variable):
        return [found, found[::-1]]
    first, second = (role_in(file, d) for d in found)
    return [found[::-1] if first == "x" or second == "y" else found]


def role_in(file: File, name: str) -> str:
    """Of a dimension or a coordinate, as `role_of` gives it."""
    keys = ("axis", "standard_name", "positive") if name in file else ()
    return role_of(name, {key: text for key in keys if (text := file.text(name, key))})


def dimensions_over(file: File, variable: str, shape: tuple[int, ...]) -> Dimensions:
    """As `GridCheck.dimensions_in`, for a grid of which only the shape is known yet."""
    return _orders(file, variable, shape)[0]
