"""Checks of the arrays that a grid is made from. Each raises ConfigError with a remedy."""

import math
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from gridlink.errors import ConfigError
from gridlink.grids import edges
from gridlink.grids.arrays import Bools, Floats, Ints
from gridlink.grids.edges import numbers


def _flat(values: NDArray[Any], name: str, shape: tuple[int, ...]) -> NDArray[Any]:
    if values.shape not in (shape, (math.prod(shape),)):
        hint = " Transpose it." if values.shape == shape[::-1] else ""
        raise ConfigError(f"{name} has shape {values.shape}, but the cells have {shape}.{hint}")
    return values.reshape(-1)


def checked_mask(mask: ArrayLike | None, shape: tuple[int, ...]) -> Bools | None:
    if mask is None:
        return None
    values = _flat(np.asarray(mask.filled(0) if hasattr(mask, "filled") else mask), "mask", shape)
    if values.dtype.kind not in "biuf" or (values.dtype.kind == "f" and np.isnan(values).any()):
        raise ConfigError("mask must be booleans, true where a cell exists, with no NaN or text.")
    return values.astype(bool, copy=False)


def per_cell(values: ArrayLike, name: str, shape: tuple[int, ...], mask: Bools | None) -> Floats:
    flat = _flat(numbers(values, name), name, shape)
    if mask is not None:
        flat[~mask & ~np.isfinite(flat)] = 0
    if not np.isfinite(flat).all():
        place = int(np.argmin(np.isfinite(flat)))
        raise ConfigError(f"{name} is {flat[place]} at unmasked cell {place}. It must be finite.")
    return flat


def checked_area(
    area: ArrayLike | None, shape: tuple[int, ...], mask: Bools | None
) -> Floats | None:
    if area is None:
        return None
    flat = per_cell(area, "model_area", shape, mask)
    wrong = ((flat <= 0) | (flat > 4.1 * np.pi)) & (True if mask is None else mask)
    if wrong.any():
        raise ConfigError(
            f"model_area is {flat[wrong][0]:g} at unmasked cell {np.argmax(wrong)}. It must be "
            "positive and in steradians: divide square metres by the model's radius squared."
        )
    return flat


def centre_line(values: ArrayLike, between: Floats, name: str) -> Floats:
    low, high = edges.intervals(between)
    line = per_cell(values, f"the centres' {name}", low.shape, None)
    if name == "longitudes":
        line -= 360 * np.round((line - edges.middles(between)) / 360)
    outside = (line < low - edges.SINGLE_PRECISION) | (line > high + edges.SINGLE_PRECISION)
    if outside.any():
        at = int(np.argmax(outside))
        raise ConfigError(
            f"the centres' {name} must lie between the edges, but [{at}] is {line[at]:g}, "
            f"outside {low[at]:g} to {high[at]:g}."
        )
    return np.clip(line, low, high)


def checked_indices(cells: ArrayLike, size: int) -> Ints:
    index = np.asarray(cells).ravel()
    if index.size and index.dtype.kind not in "iu":
        raise ConfigError(f"cells must be integer global indices, not {index.dtype}.")
    if index.size and not 0 <= index.min() <= index.max() < size:
        wrong = index[(index < 0) | (index >= size)][0]
        raise ConfigError(f"cells include {wrong}, but this grid's run from 0 to {size - 1}.")
    return index.astype(np.int64)


def holding(
    given: tuple[int, ...],
    cells: ArrayLike | None,
    shape: int | tuple[int, ...] | None,
    exists: Bools | None,
) -> tuple[tuple[int, ...], Ints | None, Ints | slice]:
    """The whole grid's shape, the cells that are held, and the order that sorts the given ones.

    Of a cell that is given twice, an unmasked copy stands: models often mask their halos.
    """
    whole = given if shape is None else tuple(int(length) for length in np.atleast_1d(shape))
    if cells is None:
        if math.prod(whole) != math.prod(given) or not math.prod(given):
            raise ConfigError(
                f"there are corners for {math.prod(given)} cells of a grid of shape {whole}. "
                "A rank that gives only its own cells names them with cells= and shape=."
            )
        return whole, None, slice(None)
    if shape is None:
        raise ConfigError("cells= needs shape=, the shape or size of the whole grid.")
    index = checked_indices(_flat(np.asarray(cells), "cells", given), math.prod(whole))
    order = np.arange(len(index)) if exists is None else np.argsort(~exists, kind="stable")
    held, first = np.unique(index[order], return_index=True)
    return whole, held, order[first]
