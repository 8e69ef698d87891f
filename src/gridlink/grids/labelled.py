"""An xarray array in the order of some cells, by the names of its dimensions and its coordinates.

Dimensions are put in order. Values are never moved along one: that is refused.
"""

import re
from collections.abc import Callable, Hashable
from itertools import permutations
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from gridlink.errors import ConfigError
from gridlink.grids.arrays import Floats
from gridlink.grids.cells import Cells
from gridlink.grids.placement import axis_of, is_mirrored, misplacement

if TYPE_CHECKING:
    from xarray import DataArray

Order = tuple[Hashable, ...]

_KINDS = {"longitude": "e(ast)?", "latitude": "n(orth)?"}
_NAMES = {
    "longitude": r"(nav_|x|geo|t|g)?(lon|long|longitude)s?",
    "latitude": r"(nav_|x|geo|t|g)?(lat|latitude)s?",
}


def is_across(dimension: Hashable) -> bool:
    """Whether a dimension's name says that it counts columns."""
    return bool(re.fullmatch(r"r?lon(g|gitude)?s?|n?x|west_east", str(dimension).lower()))


def is_up(dimension: Hashable) -> bool:
    """Whether a dimension's name says that it counts rows."""
    return bool(re.fullmatch(r"r?lat(itude)?s?|n?y|south_north", str(dimension).lower()))


class Arranger:
    """`places` gives, for each value of a plain array, its place in `cells`."""

    def __init__(self, cells: Cells, places: NDArray[Any]) -> None:
        self._cells, self._places = cells, places
        self._checked: dict[Hashable, tuple[list[NDArray[Any]], Order]] = {}
        self._orders: dict[Hashable, Hashable] = {}

    def arranged(
        self,
        array: "DataArray",
        levels: int = 0,
        check_levels: Callable[["DataArray"], None] = lambda _: None,
    ) -> "DataArray":
        """With any levels first. A ValueError ends a sentence that begins with the array's name."""
        shape = (levels,) * bool(levels) + self._places.shape
        if sorted(array.shape) != sorted(shape):
            return array  # Whoever takes it says what is wrong with its shape.
        located = {
            kind: found for kind in _KINDS if (found := _coordinate(array, kind)) is not None
        }
        key = array.dims, array.shape, levels, *((k, c.dims) for k, c in located.items())
        points = [coordinate.values for coordinate in located.values()]
        known, order = self._checked.get(key, ([], ()))
        if not order or not all(map(_equal, known, points)):
            order = self._order(array, shape, located)
            self._checked[key] = [values.copy() for values in points], order
        for dimension in order[bool(levels) :] if not located else ():
            self._hold_to_first(array, dimension, f'"{dimension}"')
        if levels:
            for axis in (each for each in array.coords.values() if each.dims == order[:1]):
                check_levels(axis)
            self._hold_to_first(array, order[0], "levels")
        return array if order == array.dims else array.transpose(*order)

    def _order(self, array: "DataArray", shape: tuple[int, ...], located: dict[str, Any]) -> Order:
        stacked = len(shape) - self._places.ndim
        flat = {d for coordinate in located.values() for d in coordinate.dims}
        flat |= {d for d in array.dims if is_across(d) or is_up(d)}
        stacks = {d for d in array.dims if _is_vertical(array, d)} - flat
        if stacked and len(stacks) == 1:
            flat = set(array.dims) - stacks
        fitting = [o for o in permutations(array.dims) if tuple(map(array.sizes.get, o)) == shape]
        orders = [order for order in fitting if flat.isdisjoint(order[:stacked])] or fitting
        if not located:
            order = self._order_by_names(array.dims, orders, stacked)
            self._check_axes(array, order[stacked:])
            return order
        problems = []
        for order in orders:
            problems.append(self._misplacement(located, order[stacked:]))
            if not problems[-1]:
                return order
        raise ValueError(
            f"is not in the order of the cells: {problems[0]}. Sort, shift or regrid it first."
        )

    def _misplacement(self, located: dict[str, Any], order: Order) -> str:
        places = self._places.ravel()
        sizes = dict(zip(order, self._places.shape, strict=True))
        points: list[Floats] = [centres[places] for centres in self._cells.centres()]
        for n, kind in enumerate(_KINDS):
            if kind in located and sizes.keys() >= set(located[kind].dims):
                values = located[kind].variable.set_dims(sizes).values.astype(np.float64).ravel()
                is_radians = str(located[kind].attrs.get("units", "")).lower().startswith("rad")
                points[n] = np.degrees(values) if is_radians else values
        return misplacement(self._cells, places, *points)

    def _order_by_names(self, given: Order, orders: list[Order], stacked: int) -> Order:
        """With no coordinates, names such as `lon` and `y` tell columns from rows."""
        named = [order for order in orders if self._names_fit(order[stacked:])]
        as_given = named and named[0][stacked:] == orders[0][stacked:]
        if named and (as_given or self._cells.rectilinear):
            order = named[0]
        elif len(orders) == 1:
            order = orders[0]  # The shape leaves no choice.
        else:
            raise ValueError(
                f"has dimensions {given} and no longitude or latitude, but a grid's rows come "
                "before its columns. Transpose it, or give it those coordinates."
            )
        if order[stacked:] != tuple(d for d in given if d in order[stacked:]):
            rivals = [other for other in named if other[:stacked] == order[:stacked]]
            if len(rivals) > 1:
                raise ValueError(
                    f"has dimensions {given}, whose order is unclear. Give it coordinates."
                )
        first = self._orders.setdefault(frozenset(order[stacked:]), order[stacked:])
        if first != order[stacked:]:
            raise ValueError(
                f"has dimensions {given}, but an earlier array had {first}. Transpose one of them."
            )
        return order

    def _check_axes(self, array: "DataArray", order: Order) -> None:
        """Those of a rotated or projected grid, or an `x` and `y` that are its very centres."""
        axes = {name: array.coords.variables[name] for name in order if name in array.coords}
        axes = {name: axis for name, axis in axes.items() if axis.dtype.kind in "iuf"}
        sizes = dict(zip(order, self._places.shape, strict=True))
        own: dict[str, Any] = {}
        for name, axis in axes.items():
            values = axis.set_dims(sizes).values
            own[axis_of(str(name), axis.attrs.get("standard_name", ""))] = values
            if is_across(name) or is_up(name):
                ours = self._cells.centres()[is_up(name)][self._places]
                is_same_set = np.allclose(np.sort(values, None), np.sort(ours, None), 0, 1e-4)
                if is_same_set and not np.allclose(values, ours, 0, 1e-4):
                    raise ValueError(
                        f'has "{name}" in another order than the cells. Sort it first.'
                    )
        has_both = len(order) == 2 and {"x", "y"} <= own.keys()
        if has_both and is_mirrored(self._cells, self._places, own["x"], own["y"]):
            raise ValueError(
                f'has "{order[0]}" or "{order[1]}" in another order than the cells. Sort it first.'
            )

    def _names_fit(self, order: Order) -> bool:
        if len(self._cells.shape) != 2 or len(order) < 2:
            return True
        row, column = np.divmod(self._cells.index[self._places], self._cells.shape[1])
        for axis, name in enumerate(order):
            for is_named, other in ((is_across, row), (is_up, column)):
                steps = np.diff(other, axis=axis)
                if steps.size and steps.all() and is_named(name):
                    return False
        return True

    def _hold_to_first(self, array: "DataArray", dimension: Hashable, what: str) -> None:
        """Only earlier arrays say which way levels run, or axes that are not in degrees."""
        if dimension in array.coords:
            values = tuple(array.coords.variables[dimension].values.tolist())
            first: Any = self._orders.setdefault((dimension, frozenset(values)), values)
            if first != values:
                raise ValueError(
                    f"has its {what} from {values[0]} to {values[-1]}, but an earlier array had "
                    f"them in another order, from {first[0]} to {first[-1]}. Sort them alike."
                )


def _is_vertical(array: "DataArray", dimension: Hashable) -> bool:
    said = array.coords.variables[dimension].attrs if dimension in array.coords else {}
    is_named = re.fullmatch(
        r"[np]?lev(el)?s?(_\d+)?|depth\w?|height|n?z|n?cat(egory)?", str(dimension).lower()
    )
    return bool(is_named) or "positive" in said or said.get("axis") == "Z"


def _equal(one: NDArray[Any], other: NDArray[Any]) -> bool:
    return np.array_equal(one, other) or np.array_equal(one, other, equal_nan=True)


def _coordinate(array: "DataArray", kind: str) -> "DataArray | None":
    """The array's true longitude or latitude. Beside one of two dimensions, an axis is nominal."""
    found = [
        name
        for name, variable in array.coords.variables.items()
        if variable.dtype.kind in "iuf" and _is(kind, str(name).lower(), variable.attrs)
    ]
    listed = str(array.encoding.get("coordinates", "")).split()
    found.sort(key=lambda name: (name not in listed, -array.coords.variables[name].ndim))
    return array.coords[found[0]] if found else None


def _is(kind: str, name: str, attributes: dict[str, Any]) -> bool:
    standard = str(attributes.get("standard_name", "")).lower()
    if standard.startswith(("grid_", "projection_")) or name in ("rlon", "rlat"):
        return False
    if standard in _KINDS:
        return standard == kind
    units = str(attributes.get("units", "")).lower()
    return bool(
        re.fullmatch(f"degrees?[_ ]?{_KINDS[kind]}", units) or re.fullmatch(_NAMES[kind], name)
    )


def check_arguments(
    all_cells: Callable[[], Cells], shape: tuple[int, ...], held: Any, **given: Any
) -> None:
    """Refuses a grid's mask, areas or angles if their labels show that they were misread.

    They have this `shape`, and are for the cells `held` or else for all.
    """
    for name, array in given.items():
        if not hasattr(array, "coords"):
            continue
        if str(array.attrs.get("units", "")).lower().startswith("rad") and name == "angle":
            raise ConfigError("angle is in radians, but must be in degrees.")
        cells = all_cells()
        places = np.searchsorted(cells.index, cells.index if held is None else held).reshape(shape)
        try:
            order = Arranger(cells, places).arranged(array).dims
        except ValueError as error:
            raise ConfigError(f"{name} {error}") from None
        if order != array.dims:
            raise ConfigError(f"{name} has dimensions {array.dims}. Transpose it to {order}.")
