"""A field in a netCDF file, checked against the grid and the run file."""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.config.spec import FieldSpec
from gridlink.config.units import same_units
from gridlink.grids.files.netcdf import File, open_file
from gridlink.grids.files.outline import Outline
from gridlink.grids.files.values import arranged, cell_dimensions
from gridlink.grids.grid import Grid


class GridCheck:
    """Finds a grid in files. Comparing coordinates is slow, so it is done once for each set."""

    def __init__(self, grid: Grid) -> None:
        self._grid = grid
        self._found: dict[tuple[Path, tuple[str, ...], str], tuple[str, ...]] = {}

    def dimensions_in(self, file: File, variable: str) -> tuple[str, ...]:
        key = file.path, file.dimensions(variable), file.text(variable, "coordinates")
        if key not in self._found:
            centres = self._grid.cells().centres() if self._grid.held is None else None
            outline = Outline(self._grid.shape, centres=centres)
            self._found[key] = cell_dimensions(file, variable, outline, same_file=False)
        return self._found[key]


class StoredField:
    def __init__(self, file: File, variable: str, spec: FieldSpec, grid: GridCheck) -> None:
        self.path: Path = file.path
        self.variable = variable
        self._levels = spec.levels
        sizes = file.sizes(variable)
        units = file.text(variable, "units")
        if units and spec.units and not same_units(units, spec.units):
            raise file.error(
                f'"{variable}" is in "{units}", but the run file says "{spec.units}". '
                "Gridlink does not convert units: convert the file."
            )
        self._across = grid.dimensions_in(file, variable)
        others = [dimension for dimension in sizes if dimension not in self._across]
        self.time_dimension = next(filter(file.is_time, others), "")
        self.records = sizes.get(self.time_dimension, 1)
        stacked = {d: sizes[d] for d in others if d != self.time_dimension and sizes[d] != 1}
        if list(stacked.values()) != ([spec.levels] if spec.levels > 1 else []):
            has = ", ".join(f"{name} = {size}" for name, size in stacked.items()) or "none"
            raise file.error(
                f'the run file gives "{variable}" {spec.levels or "no"} levels, but its '
                f"dimensions besides time and the grid's are: {has}."
            )
        self._level_dimension = next(iter(stacked), "")

    def read(self, record: int, cells: NDArray[Any]) -> NDArray[np.float64]:
        """The values on these cells, after any levels, with NaN where the file has none."""
        layers = []
        with open_file(self.path) as file:
            for level in range(self._levels or 1):
                at = {self.time_dimension: record, self._level_dimension: level}
                whole = arranged(file, self.variable, self._across, at, valid_range=True)
                layers.append(whole.ravel()[cells])
        return np.stack(layers) if self._levels else layers[0]
