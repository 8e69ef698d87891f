"""A field's levels: a count, or the values of a coordinate."""

import math
from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise
from typing import Any

from msgspec import UNSET, UnsetType

from gridlink.config.document import Table
from gridlink.config.spec import MAX_LEVELS, FieldSpec, Levels
from gridlink.config.units import conversion, same_units

Axis = tuple[int, Levels | UnsetType]


def read_levels(field: Table) -> Axis:
    if not isinstance(field.values.get("levels"), Mapping):
        return field.number("levels", 0, 0, MAX_LEVELS), UNSET
    table = field.table("levels")
    table.allow("values", "bounds", "units", "positive")
    levels = read_coordinate(table)
    return len(levels.values), levels


def read_coordinate(table: Table, in_any_order: bool = False) -> Levels:
    """Layers that have only `bounds` lie midway between those."""
    if "bounds" not in table:
        table.require("values", "[5, 15, 30]")
    bounds: tuple[float, ...] = table.read("bounds", _coordinates, ())
    if len(bounds) == 1:
        table.fail("bounds", "must have both ends of each layer, as in [0, 10, 30].")
    middles = tuple(a / 2 + b / 2 for a, b in pairwise(bounds))
    values = table.read("values", _numbers if in_any_order else _coordinates, middles)
    layers = zip(values, pairwise(bounds), strict=False)
    if bounds and not (
        len(values) == len(middles) and all(min(ends) <= at <= max(ends) for at, ends in layers)
    ):
        table.fail("bounds", "must be one more than the values, and each value lie between two.")
    positive: Any = table.choice("positive", ("up", "down"), "") if "positive" in table else ""
    return Levels(values, table.text("units"), positive, bounds or UNSET)


def runs_one_way(values: Sequence[float]) -> bool:
    return all(a < b for a, b in pairwise(values)) or all(a > b for a, b in pairwise(values))


def axis_of(spec: FieldSpec) -> Axis:
    return spec.levels, spec.coordinate


def lie_apart(one: FieldSpec, other: FieldSpec) -> bool:
    """Whether both fields say where their levels are, and contradict each other."""
    if not (ours := one.coordinate) or not (theirs := other.coordinate):
        return False
    factor = -1.0 if {ours.positive, theirs.positive} == {"up", "down"} else 1.0
    if ours.units and theirs.units and not same_units(ours.units, theirs.units):
        try:
            factor *= conversion(theirs.units, ours.units)[0]
        except ValueError:
            return True
    return not all(map(math.isclose, ours.values, (factor * value for value in theirs.values)))


def dimension_names(specs: Iterable[FieldSpec]) -> dict[Axis, str]:
    """For each of these fields' axes. Only those of one length need more than it to differ."""
    names: dict[Axis, str] = {}
    axes = dict.fromkeys(axis_of(spec) for spec in specs if spec.levels)
    for axis in sorted(axes, key=lambda axis: (axis[0], axis[1] is not UNSET)):
        earlier = sum(count == axis[0] for count, _ in names)
        names[axis] = f"level_{axis[0]}" + f"_{earlier + 1}" * bool(earlier)
    return names


def attributes(levels: Levels) -> dict[str, str]:
    """CF's, for the coordinate."""
    found = {"long_name": "level", "units": levels.units, "positive": levels.positive}
    found["axis"] = "Z" * bool(levels.positive)
    return {key: text for key, text in found.items() if text}


def _numbers(given: object) -> tuple[float, ...]:
    numbers = given if isinstance(given, list | tuple) else ()
    if not 0 < len(numbers) <= MAX_LEVELS or not all(
        type(each) in (int, float) and abs(each) < 1e308 for each in numbers
    ):
        raise ValueError(f"must be a list of 1 to {MAX_LEVELS} finite numbers.")
    values = tuple(map(float, numbers))
    if len({*values}) < len(values):
        raise ValueError("must all differ.")
    return values


def _coordinates(given: object) -> tuple[float, ...]:
    if not runs_one_way(values := _numbers(given)):
        raise ValueError("must all rise or all fall, as a coordinate does.")
    return values
