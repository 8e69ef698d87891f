"""Names for the kinds of array that geometry passes around, and one way to enumerate ragged rows."""

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
Bools = NDArray[np.bool_]


def starts_of(counts: Ints) -> Ints:
    """Where each row of these lengths begins, and lastly where they all end."""
    starts = np.zeros(len(counts) + 1, np.int64)
    np.cumsum(counts, out=starts[1:])
    return starts


def spread(counts: Ints) -> tuple[Ints, Ints]:
    """For each entry of rows of these lengths: its row, and its place in that row."""
    row = np.repeat(np.arange(len(counts)), counts)
    return row, np.arange(len(row)) - starts_of(counts)[row]


def locate(ascending: Ints, wanted: Ints) -> tuple[Ints, Bools]:
    """The place of each wanted value in `ascending`, and whether it is really there."""
    if not len(ascending):
        return np.zeros(wanted.shape, np.int64), np.zeros(wanted.shape, bool)
    place = np.minimum(np.searchsorted(ascending, wanted), len(ascending) - 1)
    return place, ascending[place] == wanted
