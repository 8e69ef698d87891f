"""A field in a netCDF file, checked against the grid, the run file and the other fields."""

import re
from collections.abc import Iterable
from itertools import combinations
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.client.grid_check import GridCheck as GridCheck
from gridlink.client.level_check import REORDERED, is_reordered
from gridlink.config.meaning import component_of, disagreement
from gridlink.config.spec import FieldSpec
from gridlink.config.units import same_units
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Floats
from gridlink.grids.files.netcdf import File, open_file
from gridlink.grids.files.values import data_on

_STATES_OF_THE_SEA = r"sea_(surface|water)_(\w+_)?(temperature|salinity)"


class StoredField:
    def __init__(self, file: File, variable: str, spec: FieldSpec, grid: GridCheck) -> None:
        self.path: Path = file.path
        self.variable = variable
        self._levels = spec.levels
        self.units = file.text(variable, "units")
        self.standard_name = file.text(variable, "standard_name")
        if problem := disagreement(spec, self.units, self.standard_name):
            raise file.error(f'"{variable}" {problem}. Convert the file, or correct the run file.')
        self.component = stated_component(file, variable, spec)
        self.is_classes = bool(file.text(variable, "flag_meanings"))
        is_direction = self.standard_name.endswith(("_from_direction", "_to_direction"))
        self.is_bearing = is_direction and self.units.lower().startswith("deg")

        sizes = file.sizes(variable)
        self._across = grid.dimensions_in(file, variable)
        others = [dimension for dimension in sizes if dimension not in self._across]
        times = sorted(filter(file.is_time, others), key=lambda d: sizes[d] == 1)
        self.time_dimension = next(iter(times), "")
        self.time_coordinate = _time_coordinate(file, variable, self.time_dimension)
        self.records = sizes.get(self.time_dimension, 1)
        stacked = {d: sizes[d] for d in others if d != self.time_dimension and sizes[d] != 1}
        if list(stacked.values()) != ([spec.levels] if spec.levels > 1 else []):
            has = ", ".join(f"{name} = {size}" for name, size in stacked.items()) or "none"
            raise file.error(
                f'the run file gives "{variable}" {spec.levels or "no"} levels, but its '
                f"dimensions besides time and the grid's are: {has}."
            )
        self._level_dimension = next(iter(stacked), "")
        axis = _level_coordinate(file, variable, self._level_dimension)
        self._heights = file.numbers(axis) if axis else np.empty(0)
        labels = (file.text(axis, key) for key in ("units", "positive"))
        if spec.coordinate and axis and is_reordered(spec.coordinate, self._heights, *labels):
            raise file.error(f'"{variable}" {REORDERED}')

    def __str__(self) -> str:
        return f'"{self.variable}" in {self.path}'

    def check_like(self, other: "StoredField") -> None:
        """Refuses another file of the same series, if it holds something else."""
        theirs = FieldSpec(units=other.units, standard_name=other.standard_name)
        if disagreement(theirs, self.units, self.standard_name) or (
            self.component and other.component and self.component != other.component
        ):
            ours, others = (f"{f.standard_name} [{f.units}]".strip() for f in (self, other))
            raise ConfigError(f"{self} is {ours}, but {other} is {others}. Convert one of them.")
        if self._heights.size and other._heights.size and not _close(self._heights, other._heights):
            raise self._other_levels(other)

    def read(self, record: int, cells: NDArray[Any]) -> NDArray[np.float64]:
        """The values on these cells, after any levels, with NaN where the file has none."""
        layers = []
        with open_file(self.path) as file:
            for level in range(self._levels or 1):
                at = {self.time_dimension: record, self._level_dimension: level}
                layers.append(data_on(file, self.variable, self._across, at, cells))
        return np.stack(layers) if self._levels else layers[0]

    def refuse_zeros_over_land(self, record: int, cells: NDArray[Any]) -> None:
        """Some models write 0 over land, and no mark. `cells` are those that are taken to exist."""
        is_kelvin = bool(self.units) and same_units(self.units, "K")
        if not is_kelvin and not re.fullmatch(_STATES_OF_THE_SEA, self.standard_name):
            return
        values = np.atleast_2d(self.read(record, cells))[0]
        zeros, others = np.count_nonzero(values == 0), values[abs(values) > 0]
        if not (zeros and others.size):
            return
        if others.min() > 150 if is_kelvin else zeros > max(100, others.size / 20):
            raise ConfigError(
                f"{self} is exactly 0 in {zeros:,} unmasked cells, which is how some models mark "
                "land. Those zeros would be taken for values. Give the variable a missing_value of "
                f'0, or the grid mask = "{self.variable}" and mask_drop = 0.'
            )

    def _other_levels(self, other: "StoredField") -> ConfigError:
        ours, theirs = (np.array2string(f._heights, threshold=6) for f in (self, other))
        return ConfigError(
            f"{self} has the levels {ours}, but {other} has {theirs}. Give both the same, in the "
            "order that the models expect."
        )


def check_together(fields: Iterable[StoredField]) -> None:
    """Fields that are handed over together, and have the same levels, have them in one order."""
    for one, other in combinations([field for field in fields if field._heights.size], 2):
        ours, theirs = one._heights, other._heights
        if _close(np.sort(ours), np.sort(theirs)) and not _close(ours, theirs):
            raise one._other_levels(other)


def check_vector(x: StoredField, y: StoredField) -> None:
    if disagreement(FieldSpec(units=x.units), y.units, ""):
        raise ConfigError(f'{x} is in "{x.units}" and {y} in "{y.units}", so they are no vector.')
    pairs = ("x", "y"), ("eastward", "northward")
    if not any(x.component in (u, "") and y.component in (v, "") for u, v in pairs):
        raise ConfigError(
            f"{x} is the {x.component or 'first'} component and {y} the {y.component or 'second'}, "
            "but a vector is x and y, or eastward and northward, in that order."
        )


def stated_component(file: File, variable: str, spec: FieldSpec) -> str:
    """Which component of a vector the file, or else the run file, says that this is."""
    component = component_of(file.text(variable, "standard_name") or spec.standard_name)
    if file.text(variable, "GRIB_gridType") and file.number(variable, "GRIB_uvRelativeToGrid", 0):
        return {"eastward": "x", "northward": "y"}.get(component, component)
    return component


def _time_coordinate(file: File, variable: str, dimension: str) -> str:
    """The dimension's own, or an auxiliary one such as NEMO's time_centered; or empty."""
    names = [
        name
        for name in (dimension, *file.text(variable, "coordinates").split())
        if name in file
        and file.dimensions(name) == (dimension,) * bool(dimension)
        and " since " in file.text(name, "units").lower()
    ]
    names.sort(key=lambda name: file.text(name, "standard_name") == "forecast_reference_time")
    return next(iter(names), "")


def _level_coordinate(file: File, variable: str, dimension: str) -> str:
    """Empty if the levels have none."""
    for name in (dimension, *file.text(variable, "coordinates").split()):
        if name in file and file.dimensions(name) == (dimension,) and file.is_numeric(name):
            return name
    return ""


def _close(one: Floats, other: Floats) -> bool:
    return one.shape == other.shape and np.allclose(one, other, 1e-5, 0, equal_nan=True)
