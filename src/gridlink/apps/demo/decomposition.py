"""Ways to split a grid over ranks. Each gives a function from a rank to its cells."""

import math
from collections.abc import Callable, Sequence
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from gridlink.apps.demo.synthetic import Indices

Split = Callable[[int], Indices]

_CELLS_AT_ONCE = 1 << 17


def blocks(shape: tuple[int, ...], loads: Sequence[int], bands: int | None = None) -> Split:
    """Bands of rows, each cut into rectangles whose sizes follow the ranks' loads."""
    ranks = len(loads)
    before = [0, *accumulate(loads)]
    if len(shape) == 1:
        (size,) = shape
        return lambda rank: np.arange(*(size * n // before[-1] for n in before[rank : rank + 2]))
    rows, columns = math.prod(shape[:-1]), shape[-1]
    count = bands or _squarest(ranks)

    def cells(rank: int) -> Indices:
        band = ((rank + 1) * count - 1) // ranks
        low, high = before[band * ranks // count], before[(band + 1) * ranks // count]
        j = np.arange(rows * low // before[-1], rows * high // before[-1])
        i = np.arange(*(columns * (n - low) // (high - low) for n in before[rank : rank + 2]))
        return j[:, None] * columns + i

    return cells


def _squarest(ranks: int) -> int:
    """A number of bands that divides the ranks, unless only thin strips would."""
    root = math.isqrt(ranks)
    divisor = max(n for n in range(1, root + 1) if ranks % n == 0)
    return divisor if 2 * divisor > root else root


def dealt(groups: NDArray[np.unsignedinteger], ranks: int) -> Split:
    """The cells of group 0, then of group 1 and so on, dealt out like cards.

    Each cell's group is overwritten by its rank. Nothing else of the grid's size is made, since
    every rank on a small machine may be doing this.
    """
    parts = np.array_split(groups, 1 + groups.size // _CELLS_AT_ONCE)
    count = int(groups.max()) + 1
    sizes = np.stack([np.bincount(part, minlength=count) for part in parts])
    firsts = np.cumsum(sizes.T).reshape(count, -1).T - sizes
    for part, size, first in zip(parts, sizes, firsts, strict=True):
        turns = np.arange(part.size) + np.repeat(first - (np.cumsum(size) - size), size)
        part[np.argsort(part, kind="stable")] = turns % ranks
    return lambda rank: np.flatnonzero(groups == rank)
