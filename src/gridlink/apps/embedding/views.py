"""numpy views of a C or Fortran model's memory."""

import struct
from functools import lru_cache
from types import SimpleNamespace
from typing import Any, overload

import numpy as np
from numpy.typing import ArrayLike, NDArray

from gridlink.errors import ConfigError, UsageError

FROM_C = 0
"""In place of `truth`, which from Fortran is the compiler's .true. as an integer."""

_ARRAY = struct.Struct("Pii4q4q")
"""gridlink_array"""
_TYPES = dict(enumerate(map(np.dtype, ("f8", "f4", "i8", "i4", "?")), start=1))
"""gridlink_type"""
_COMPONENT = 98
"""In place of a type: see descriptor.c."""


@overload
def view(array: bytes, what: str) -> NDArray[Any]: ...
@overload
def view(array: bytes | None, what: str) -> NDArray[Any] | None: ...
def view(array: bytes | None, what: str) -> NDArray[Any] | None:
    """The array that these bytes describe. It is valid only until the call returns."""
    return None if array is None else _view(array, what)


@lru_cache(maxsize=4096)  # a model may rotate its arrays between time levels
def _view(array: bytes, what: str) -> NDArray[Any]:
    address, kind, dims, *extents = _ARRAY.unpack(array)
    if kind == _COMPONENT:
        raise UsageError(
            f"{what} is a component of an array of a derived type, or a pointer to one, whose "
            "address this compiler may pass wrongly. Give a plain array. For a field, a whole "
            "pointer will also do, if its lower bound is not 1 and its target has subscripts: "
            "sst(0:, 0:) => state(:, :)%sst."
        )
    if kind not in _TYPES or not 0 <= dims <= 4:
        raise UsageError(f"{what} must hold 32- or 64-bit numbers, in at most 4 dimensions.")
    shape, strides = tuple(extents[:dims]), tuple(extents[4 : 4 + dims])
    if 0 in shape:
        return np.empty([max(extent, 0) for extent in shape], _TYPES[kind])
    if not address or min(shape, default=0) < 0:
        raise UsageError(f"{what} has no memory or no known size. Allocate it first.")
    layout = {"shape": shape, "strides": strides, "typestr": _TYPES[kind].str, "version": 3}
    return np.asarray(SimpleNamespace(__array_interface__={**layout, "data": (address, False)}))


def truths(array: bytes | None, what: str) -> NDArray[np.bool_] | None:
    return None if array is None else view(array, what) != 0


def set_truths(into: NDArray[Any], values: ArrayLike, truth: int) -> None:
    """In the caller's own bits. Where .true. is -1, `.not.` flips them all, and would make 1 -2."""
    into[...] = values
    if truth not in (FROM_C, 1):
        into *= truth


def indices(array: bytes, size: int | None, truth: int) -> NDArray[np.int64]:
    """A copy of the model's cell numbers, counted from 0."""
    cells, first = view(array, "cells"), int(truth != FROM_C)
    if cells.dtype.kind != "i":
        raise ConfigError(f"cells must be integer global indices, not {cells.dtype}.")
    counted = cells.astype(np.int64) - first
    wrong = cells[(counted < 0) | (size is not None and counted >= size)]
    if wrong.size:
        last = "" if size is None else f" to {size - 1 + first}"
        raise ConfigError(f"cells include {wrong[0]}, but this grid's run from {first}{last}.")
    return counted


def shaped(array: bytes | None, what: str, shape: tuple[int, ...]) -> NDArray[Any]:
    """A view that must have this shape."""
    if array is None:
        raise UsageError(f"{what} has no array.")
    values = _view(array, what)
    if values.shape != shape:
        raise UsageError(f"{what} has shape {values.shape}, but this rank's cells make it {shape}.")
    return values
