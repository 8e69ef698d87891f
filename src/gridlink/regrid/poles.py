"""A row of centres on a pole is one point, and a search for neighbours need have it only once."""

from collections.abc import Iterator

import numpy as np

from gridlink.grids.arrays import Floats, Ints

_ON_POLE = 1e-15
_MOST_ANSWERS = 1 << 21


def thinned(points: Floats, count: int = 1) -> tuple[Ints, Ints]:
    """The places of these unit vectors, but of those on each pole only the first `count`.

    Also gives, for each point, the place among those of itself or of one that stands for it.
    """
    stands = np.arange(len(points))
    polar = np.flatnonzero((abs(points[:, 0]) < _ON_POLE) & (abs(points[:, 1]) < _ON_POLE))
    for pole in polar[points[polar, 2] > 0], polar[points[polar, 2] < 0]:
        stands[pole[count:]] = pole[:1]
    is_kept = stands == np.arange(len(points))
    return np.flatnonzero(is_kept), (np.cumsum(is_kept) - 1)[stands]


def in_portions(places: Ints, answers: int) -> Iterator[Ints]:
    """So that a query for so many neighbours of each takes little memory."""
    step = max(1, _MOST_ANSWERS // answers)
    return (places[at : at + step] for at in range(0, len(places), step))
