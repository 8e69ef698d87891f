"""A put for all members, cut along its first axis into one plain put for each."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from gridlink.config.spec import OutputSpec
from gridlink.errors import UsageError
from gridlink.plan.pieces import field_shape

_DIMENSIONS = ("member", "realization")


def by_member(fields: object, members: int) -> list[Mapping[str, Any]]:
    if not isinstance(fields, Mapping):
        raise UsageError(f"fields are a mapping from names to arrays, not {type(fields).__name__}.")
    cut = {name: _cut(name, values, members) for name, values in fields.items()}
    return [{name: each[member] for name, each in cut.items()} for member in range(members)]


def all_missing(output: OutputSpec, cells: tuple[int, ...]) -> dict[str, Any]:
    """What is put for a lost member, in place of whatever the model has worked out for it."""
    return {
        name: np.ma.masked_array(np.zeros(field_shape(spec, cells), spec.dtype), True)
        for name, spec in output.fields.items()
    }


def _cut(name: str, values: Any, members: int) -> list[Any]:
    if hasattr(values, "dims"):
        return _cut_labelled(name, values, members)
    shape = (len(values),) if isinstance(values, list | tuple) else getattr(values, "shape", ())
    if tuple(shape[:1]) != (members,):
        raise UsageError(
            f'field "{name}" has shape {tuple(shape)}, but this output is per_member, so its first '
            f"axis must have the {members} members."
        )
    is_array = isinstance(values, np.ndarray)  # With `...`, a scalar's mask is kept.
    return [values[member, ...] if is_array else values[member] for member in range(members)]


def _cut_labelled(name: str, array: Any, members: int) -> list[Any]:
    dimension = next((each for each in array.dims if each in _DIMENSIONS), None)
    if dimension is None or array.sizes[dimension] != members:
        raise UsageError(
            f'field "{name}" has the dimensions {dict(array.sizes)}, but this output is '
            f'per_member. Give it a dimension "member", of length {members}.'
        )
    if dimension not in getattr(array, "coords", ()):
        return [array.isel({dimension: member}) for member in range(members)]
    if list(array[dimension].values) != list(range(members)):
        raise UsageError(f'"{dimension}" of field "{name}" must count from 0, in order.')
    return [array.isel({dimension: member}, drop=True) for member in range(members)]
