"""An xarray array in the order of some cells, by the names of its dimensions and its coordinates.

Dimensions are put in order. Values are never moved along one: that is refused.
"""

import math
import re
from collections.abc import Callable, Collection, Hashable
from functools import cached_property
from itertools import permutations
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from gridlink.errors import ConfigError
from gridlink.grids.arrays import Floats
from gridlink.grids.cells import Cells
from gridlink.grids.dimensions import Tile, is_doubtful, is_nameless, role_of, tile_of
from gridlink.grids.placement import axis_of, is_elsewhere, is_mirrored, misplacement

if TYPE_CHECKING:
    from xarray import DataArray, Variable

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


class UnclearOrder(ValueError):
    """The labels neither settle the order of the dimensions, nor show it to be wrong."""


class Arranger:
    """`places` gives, for each value of a plain array, its place in `cells`."""

    def __init__(self, cells: Cells, places: NDArray[Any]) -> None:
        self._cells, self._places = cells, places
        self._checked: dict[Hashable, tuple[list[NDArray[Any]], Order]] = {}
        self._orders: dict[Hashable, Hashable] = {}

    @cached_property
    def tile(self) -> Tile:
        return tile_of(self._cells, self._places)

    def arranged(
        self,
        array: "DataArray",
        levels: int = 0,
        check_levels: Callable[[Hashable], None] = lambda _: None,
    ) -> "DataArray":
        """With any levels first. A ValueError ends a sentence that begins with the array's name."""
        shape = (levels,) * bool(levels) + self._places.shape
        if sorted(array.shape) != sorted(shape):
            return array  # Whoever takes it says what is wrong with its shape.
        located = {
            kind: found for kind in _KINDS if (found := _coordinate(array, kind)) is not None
        }
        axes = {name: axis for name in array.dims if (axis := _axis(array, name)) is not None}
        labels: list[tuple[Hashable, Any]] = [*located.items(), *axes.items()]
        key = array.dims, array.shape, levels, *((k, c.dims, _meaning(c)) for k, c in labels)
        points = [coordinate.values for _, coordinate in labels]
        known, order = self._checked.get(key, ([], ()))
        if not order or not all(map(_equal, known, points)):
            order = self._order(array, shape, located)
            if len(located) < 2:
                self._check_axes(array, order[bool(levels) :])
            self._checked[key] = [values.copy() for values in points], order
        for dimension in order[bool(levels) :] if not located else ():
            self._hold_to_first(array, dimension, f'"{dimension}"')
        if levels:
            check_levels(order[0])
            self._hold_to_first(array, order[0], "levels")
        return array if order == array.dims else array.transpose(*order)

    def _order(self, array: "DataArray", shape: tuple[int, ...], located: dict[str, Any]) -> Order:
        stacked = len(shape) - self._places.ndim
        roles = _roles(array)
        flat = {d for coordinate in located.values() for d in coordinate.dims}
        flat |= {d for d in array.dims if roles[d] not in ("", "z")}
        stacks = {d for d in array.dims if roles[d] == "z"} - flat
        if stacked and len(stacks) == 1:
            flat = set(array.dims) - stacks
        every = list(permutations(array.dims))
        possible = [order for order in every if flat.isdisjoint(order[:stacked])] or every
        fitting = [order for order in every if tuple(map(array.sizes.get, order)) == shape]
        orders = [order for order in fitting if order in possible] or fitting
        if located:
            problems = {order: self._misplacement(located, order[stacked:]) for order in orders}
            if all(problems.values()):
                raise ValueError(
                    f"is not in the order of the cells: {problems[orders[0]]}. Sort, shift or "
                    "regrid it first."
                )
            orders = [order for order in orders if not problems[order]]
            if len({order[:stacked] for order in orders}) == 1:
                return orders[0]
        order = self._order_by_names(array, possible, orders, stacked)
        first = self._orders.setdefault(frozenset(order[stacked:]), order[stacked:])
        if first != order[stacked:]:
            raise ValueError(
                f"has dimensions {array.dims}, but an earlier array had {first}. Transpose one of "
                "them."
            )
        return order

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

    def _order_by_names(
        self, array: "DataArray", possible: list[Order], fitting: list[Order], stacked: int
    ) -> Order:
        """Names such as `lon` and `y` tell columns from rows. `possible` takes no heed of shapes.

        Shape alone never transposes a rank's part of a grid: a rank with a square part could not
        do the same.
        """
        given, roles = array.dims, _roles(array)
        if not array.size:
            return fitting[0]

        def keeps(order: Order, dims: Collection[Hashable]) -> bool:
            return [d for d in order if d in dims] == [d for d in given if d in dims]

        named = [order for order in possible if self._roles_fit(roles, order[stacked:])]
        if any(map(is_nameless, given)):
            named = [order for order in named if keeps(order, [d for d in given if not roles[d]])]
        # The rows of another kind of grid are just the first dimension of its corners.
        is_sure = self._cells.rectilinear and self.tile.is_block
        is_sure = is_sure and len(named) == 1 and not any(map(is_doubtful, given))
        order = named[0] if len(named) == 1 else ()
        if order in fitting and (is_sure or keeps(order, order[stacked:])):
            return order
        order = fitting[0]
        if len({tuple(d for d in each if array.sizes[d] > 1) for each in fitting}) == 1:
            is_whole = len(self._cells.index) == math.prod(self._cells.shape)
            if is_whole or (keeps(order, order[stacked:]) and not is_sure):
                return order
        if is_sure:
            raise ValueError(
                f"has the sizes {dict(array.sizes)}, which by their names are not those of this "
                f"rank's cells: {dict(zip(self.tile.roles, self._places.shape, strict=True))}. "
                "Rename its dimensions, or give it longitudes and latitudes."
            )
        wanted = ", ".join(["level"] * stacked + [role or "block" for role in self.tile.roles])
        raise UnclearOrder(
            f"has dimensions {given}, whose order is unclear: their names do not tell them apart "
            "for this grid, and a rank's shape may not. Give it longitudes and latitudes, or "
            f"transpose and rename it to ({wanted})."
        )

    def _roles_fit(self, roles: dict[Hashable, str], order: Order) -> bool:
        return len(order) < 2 or all(
            roles[name] not in ("x", "y") or roles[name] == role
            for name, role in zip(order, self.tile.roles, strict=True)
        )

    def _check_axes(self, array: "DataArray", order: Order) -> None:
        """Those of a rotated or projected grid, or an `x` and `y` that are its very centres."""
        axes = {name: axis for name in order if (axis := _axis(array, name)) is not None}
        axes = {name: axis for name, axis in axes.items() if axis.dtype.kind in "iuf"}
        sizes = dict(zip(order, self._places.shape, strict=True))
        own: dict[str, Any] = {}
        for name, axis in axes.items():
            values = axis.set_dims(sizes).values
            own[kind := axis_of(str(name), axis.attrs.get("standard_name", ""))] = values
            if (role := role_of(name, axis.attrs)) in ("x", "y"):
                ours = self._cells.centres()[role == "y"][self._places]
                is_same_set = np.allclose(np.sort(values, None), np.sort(ours, None), 0, 1e-4)
                is_wrong = is_same_set and not np.allclose(values, ours, 0, 1e-4)
                in_degrees = str(axis.attrs.get("units") or "deg").lower().startswith("deg")
                if self._cells.rectilinear and in_degrees and not kind:
                    is_wrong |= is_elsewhere(self._cells, self._places, role, values)
                if is_wrong:
                    raise ValueError(
                        f'has "{name}" in another order than the cells. Sort or shift it first, '
                        "or drop that coordinate if it is not in degrees."
                    )
        has_both = len(order) == 2 and {"x", "y"} <= own.keys()
        if has_both and is_mirrored(self._cells, self._places, own["x"], own["y"]):
            raise ValueError(
                f'has "{order[0]}" or "{order[1]}" in another order than the cells. Sort it first.'
            )

    def _hold_to_first(self, array: "DataArray", dimension: Hashable, what: str) -> None:
        """Only earlier arrays say which way levels run, or axes that are not in degrees."""
        if (axis := _axis(array, dimension)) is not None:
            values = tuple(axis.values.tolist())
            first: Any = self._orders.setdefault((dimension, frozenset(values)), values)
            if first != values:
                raise ValueError(
                    f"has its {what} from {values[0]} to {values[-1]}, but an earlier array had "
                    f"them in another order, from {first[0]} to {first[-1]}. Sort them alike."
                )


def _axis(array: "DataArray", dimension: Hashable) -> Any:
    """The dimension's own coordinate, or None."""
    axis = array.coords.variables.get(dimension)
    return axis if axis is not None and axis.dims == (dimension,) else None


def _roles(array: "DataArray") -> dict[Hashable, str]:
    return {d: role_of(d, getattr(_axis(array, d), "attrs", {})) for d in array.dims}


def _meaning(coordinate: "DataArray | Variable") -> tuple[str, ...]:
    """The attributes on which its check depends."""
    keys = "units", "standard_name", "axis", "positive"
    return tuple(str(coordinate.attrs.get(key)) for key in keys)


def _equal(one: NDArray[Any], other: NDArray[Any]) -> bool:
    has_nan = one.dtype.kind == other.dtype.kind == "f"
    return np.array_equal(one, other) or np.array_equal(one, other, equal_nan=has_nan)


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
            is_named = any(is_across(d) or is_up(d) for d in array.dims)
            if isinstance(error, UnclearOrder) and not is_named:
                continue  # It is shaped like the corners, which have no names to hold it to.
            raise ConfigError(f"{name} {error}") from None
        if order != array.dims:
            raise ConfigError(f"{name} has dimensions {array.dims}. Transpose it to {order}.")
