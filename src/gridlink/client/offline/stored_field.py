"""A field in a netCDF file, checked against the grid, the run file and the other fields."""

import hashlib
import re
from collections.abc import Iterable
from functools import partial
from itertools import combinations
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.client.grid_check import GridCheck as GridCheck
from gridlink.client.grid_check import role_in
from gridlink.client.level_check import REORDERED, is_reordered, other_levels, own_coordinate
from gridlink.config.meaning import component_of, disagreement, full_turn
from gridlink.config.spec import FieldSpec, Levels
from gridlink.config.units import same_units
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Floats
from gridlink.grids.files.coordinates import Survey, bounds_of
from gridlink.grids.files.missing import is_marked, is_out_of_range, unheeded_mark, with_its_sign
from gridlink.grids.files.netcdf import File, open_file
from gridlink.grids.files.values import data_on

_STATES_OF_THE_SEA = r"sea_(surface|water)_(\w+_)?(temperature|salinity)"
_LABELS = (
    *("units", "calendar", "standard_name", "cell_methods", "axis", "positive", "GRIB_stepType"),
    *("grid_north_pole_longitude", "grid_north_pole_latitude", "north_pole_grid_longitude"),
)
"""The attributes that say what a variable or its coordinates mean."""


class StoredField:
    def __init__(self, file: File, variable: str, spec: FieldSpec, grid: GridCheck) -> None:
        self.path: Path = file.path
        self.variable = variable
        self._levels, self.layers = spec.levels, spec.levels or 1
        self.units = file.text(variable, "units") or spec.units
        self.standard_name = file.text(variable, "standard_name") or spec.standard_name
        if problem := disagreement(spec, self.units, self.standard_name):
            raise file.error(f'"{variable}" {problem}. Convert the file, or correct the run file.')
        if file.is_numeric(variable) and (
            problem := unheeded_mark(file.dtype(variable), partial(file.attribute, variable))
        ):
            raise file.error(f'the gaps in "{variable}" would be taken for values: {problem}.')
        self.component = stated_component(file, variable, spec)
        self.step_type = file.text(variable, "GRIB_stepType")
        self.is_classes = _is_classes(file, variable)
        self.turn = full_turn(self.standard_name, self.units)
        self._is_kelvin = bool(self.units) and same_units(self.units, "K")
        is_of_the_sea = bool(re.fullmatch(_STATES_OF_THE_SEA, self.standard_name))
        self.is_never_zero = self._is_kelvin or is_of_the_sea
        """Whether many zeros in it are likely to stand for land."""

        sizes = file.sizes(variable)
        self._across = grid.dimensions_in(file, variable)
        others = [dimension for dimension in sizes if dimension not in self._across]
        times = sorted(filter(file.is_time, others), key=lambda d: sizes[d] == 1)
        self.time_dimension = next(iter(times), "")
        self.time_coordinate, self.shared_time = _times(file, variable, self.time_dimension)
        """The second is the dimension's coordinate, if the variable names another."""
        self._labels, self._stamps = self._labels_in(file), self._stamps_in(file)
        self._places = self._places_in(file)
        self._compared: object = None
        """The version of the file that was last seen to have those places."""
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
        if spec.coordinate:
            for each in filter(None, [axis] if stacked else _single_levels(file, variable)):
                _refuse_other_levels(file, variable, each, spec.coordinate)

    def __str__(self) -> str:
        return f'"{self.variable}" in {self.path}'

    def forecast(self, record: int) -> tuple[object, object]:
        """Its forecast's start and its lead, as CF or wgrib2 give them. They serve to compare."""
        found: dict[str, object] = {}
        with open_file(self.path) as file:
            for name in file.names:
                kind = file.text(name, "standard_name")
                if kind.startswith("forecast_") and file.is_numeric(name):
                    values = file.numbers(name, {self.time_dimension: record})
                    found[kind] = values.tolist(), file.text(name, "units")
                start = file.attribute(name, "reference_time")
                varies = "is variable" in file.text(name, "reference_time_description")
                if start is not None and not varies:
                    found["forecast_reference_time"] = str(start)
        return found.get("forecast_reference_time"), found.get("forecast_period")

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
        layers, version = [], _version(self.path)
        with open_file(self.path) as file:
            self._refuse_replaced(file, record, version)
            for level in range(self.layers):
                at = {self.time_dimension: record, self._level_dimension: level}
                layers.append(data_on(file, self.variable, self._across, at, cells, as_field=True))
        return np.stack(layers) if self._levels else layers[0]

    def refuse_zeros_over_land(self, record: int, cells: NDArray[Any]) -> None:
        """Some models write 0 over land, and no mark. `cells` are those that are taken to exist."""
        for values in np.atleast_2d(self.read(record, cells)) if self.is_never_zero else ():
            zeros, others = int(np.count_nonzero(values == 0)), values[abs(values) > 0]
            if not (zeros and others.size):
                continue
            if others.min() > 150 if self._is_kelvin else zeros > max(100, others.size / 20):
                raise self._zeros(record, zeros)

    def _zeros(self, record: int, count: int) -> ConfigError:
        """Frozen or fresh water may be exactly 0 too, and nothing in a file tells it from land."""
        mask = f', or in a new run the grid mask = "{self.variable}" and mask_drop = 0'
        true = (
            " If they are true values, as of frozen or fresh water, remove its standard_name from "
            "the file and the run file."
        )
        return ConfigError(
            f"{self} is exactly 0 in {count:,} unmasked cells of record {record}, which is how "
            "some models mark land. Those zeros would be taken for values. Give the variable a "
            f"missing_value of 0{mask * (self.layers == 1)}.{true * (not self._is_kelvin)}"
        )

    def _labels_in(self, file: File) -> list[Any]:
        sizes = [(d, d == self.time_dimension or n) for d, n in file.sizes(self.variable).items()]
        names = filter(None, (self.variable, self.time_coordinate))
        return [sizes, *(_labels_of(file, name) for name in names)]

    def _stamps_in(self, file: File) -> Floats:
        """A row for each record: its time, and any bounds."""
        name, dimension = self.time_coordinate, self.time_dimension
        if not (name and file.is_numeric(name)):
            return np.empty(0)
        stamps, bounds = file.numbers(name).reshape(-1, 1), bounds_of(file, name)
        if not bounds or (ends := file.numbers(bounds)).size != 2 * stamps.size:
            return stamps
        ends = ends.T if file.dimensions(bounds)[-1] == dimension else ends
        return np.hstack([stamps, ends.reshape(-1, 2)])

    def _places_in(self, file: File) -> dict[str, object]:
        """The labels and digests of the coordinates of its cells and levels."""
        variable, first = self.variable, {self.time_dimension: 0}
        space = set(file.dimensions(variable)) - {self.time_dimension}
        names = {*space, *file.text(variable, "coordinates").split()}
        names.update(n for pair in Survey(file).grids_of(variable) for n in (pair.lon, pair.lat))
        names = {n for n in names if n in file and space.intersection(file.dimensions(n))}
        found: dict[str, object] = {
            n: (_labels_of(file, n), hashlib.sha256(file.numbers(n, first).tobytes()).digest())
            for n in filter(file.is_numeric, names.union(_single_levels(file, variable)))
        }
        if (mapping := file.text(variable, "grid_mapping")) in file:
            found[mapping] = _labels_of(file, mapping)
        return found

    def _refuse_replaced(self, file: File, record: int, version: object) -> None:
        """Records are found by number, and the file is opened anew for each. It may grow.

        Coordinates may be larger than a record, so they are read once for each `version`, which
        is from before the file was opened.
        """
        then, now = (
            stamps[record : record + 1] for stamps in (self._stamps, self._stamps_in(file))
        )
        is_compared = self._compared == version == _version(self.path)
        if not (
            self._labels_in(file) == self._labels
            and np.array_equal(then, now, equal_nan=True)
            and (is_compared or self._places_in(file) == self._places)
        ):
            raise file.error(
                f'it has changed since it was first read: record {record} of "{self.variable}" '
                "has another time, shape, coordinates or meaning. Start again, to read it as it "
                "is now."
            )
        self._compared = version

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


def _version(path: Path) -> object:
    """It changes whenever the file does. If that cannot be told, it equals no other."""
    try:
        status = path.stat()
    except OSError:
        return object()
    return status.st_ino, status.st_size, status.st_ctime_ns


def _labels_of(file: File, name: str) -> dict[str, str]:
    return {key: str(value) for key in _LABELS if (value := file.attribute(name, key)) is not None}


def _is_classes(file: File, variable: str) -> bool:
    """Flags that only say why a value is missing, as for land, leave the others amounts."""
    if not file.text(variable, "flag_meanings"):
        return False
    attribute = partial(file.attribute, variable)
    flags = np.atleast_1d(attribute("flag_values"))
    if flags.dtype.kind not in "iuf":
        return True
    flags = with_its_sign(flags.astype(file.dtype(variable)), attribute)
    return not np.all(is_marked(flags, attribute) | is_out_of_range(flags, attribute))


def _refuse_other_levels(file: File, variable: str, axis: str, levels: Levels) -> None:
    units = levels.units and file.text(axis, "units")
    if units and (problem := other_levels(levels, file.numbers(axis), units)):
        raise file.error(f'"{variable}" {problem}. Interpolate the file, or correct the run file.')


def _times(file: File, variable: str, dimension: str) -> tuple[str, str]:
    """The variable's time coordinate, and any that it overrides, as time_instant does in XIOS."""
    names = [
        name
        for name in (dimension, *file.text(variable, "coordinates").split())
        if name in file
        and file.dimensions(name) == (dimension,) * bool(dimension)
        and " since " in file.text(name, "units").lower()
    ]
    names.sort(key=lambda name: file.text(name, "standard_name") == "forecast_reference_time")
    first = next(iter(names), "")
    for name in names[1:] if first == dimension else ():
        if name != first and _is_valid_time(file, name):
            return name, first
    return first, ""


def _is_valid_time(file: File, name: str) -> bool:
    """Whether a coordinate says that it dates the values, and not, say, their forecast's start."""
    words = f"{name} {file.text(name, 'long_name')}".lower()
    if re.search(r"(?<![a-z])(ref|init|analysis|base)", words):
        return False
    if standard := file.text(name, "standard_name"):
        return standard == "time"
    return name in ("time_instant", "time_centered", "valid_time")


def _level_coordinate(file: File, variable: str, dimension: str) -> str:
    """Empty if the levels have none."""
    along = {
        name: _labels_of(file, name)
        for name in (dimension, *file.text(variable, "coordinates").split())
        if name in file and file.dimensions(name) == (dimension,) and file.is_numeric(name)
    }
    return own_coordinate(along, dimension) or next(iter(along), "")


def _single_levels(file: File, variable: str) -> list[str]:
    """Its vertical coordinates that have one value, as a dimension or a scalar."""
    return [
        name
        for name in (*file.dimensions(variable), *file.text(variable, "coordinates").split())
        if name in file
        and file.is_numeric(name)
        and file.shape(name) in ((), (1,))
        and (role_in(file, name) == "z" or name.lower() == "height")
    ]


def _close(one: Floats, other: Floats) -> bool:
    return one.shape == other.shape and np.allclose(one, other, 1e-5, 0, equal_nan=True)
