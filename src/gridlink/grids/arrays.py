"""The kinds of array that geometry passes around, and small operations on them."""

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
Bools = NDArray[np.bool_]


def starts_of(counts: NDArray[np.signedinteger]) -> Ints:
    """Where each row of these lengths begins, and lastly where they all end."""
    starts = np.zeros(len(counts) + 1, np.int64)
    counts.cumsum(out=starts[1:])
    return starts


def spread(counts: Ints) -> tuple[Ints, Ints]:
    """For each entry of rows of these lengths: its row, and its place in that row."""
    row = np.arange(len(counts)).repeat(counts)
    return row, np.arange(len(row)) - starts_of(counts)[row]


def distinct(values: Ints) -> Ints:
    """These non-negative values, ascending and each once. Sorting beats np.unique's hashing."""
    values = np.sort(values)
    is_first = values >= 0
    is_first[1:] = values[1:] > values[:-1]
    return values[is_first]


def locate(ascending: Ints, wanted: Ints) -> tuple[Ints, Bools]:
    """The place of each wanted value in `ascending`, and whether it is really there."""
    if not len(ascending):
        return np.zeros(wanted.shape, np.int64), np.zeros(wanted.shape, bool)
    place = np.minimum(np.searchsorted(ascending, wanted), len(ascending) - 1)
    return place, ascending[place] == wanted


def dot(a: Floats, b: Floats) -> Floats:
    """Of vectors along the last axis. Unlike a matrix product, it always rounds the same way."""
    return a[..., 0] * b[..., 0] + a[..., 1] * b[..., 1] + a[..., 2] * b[..., 2]


def unit(vectors: Floats) -> Floats:
    """Scaled to length 1; a zero vector stays zero."""
    return vectors / np.maximum(np.sqrt(dot(vectors, vectors)), 1e-300)[..., None]


def sums(row: Ints, values: Floats, count: int) -> Floats:
    """The total of each of `count` rows, added in the order given."""
    return np.bincount(row, values, count).astype(np.float64, copy=False)
