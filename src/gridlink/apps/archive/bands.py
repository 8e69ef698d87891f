"""A large grid is gone through a few cells at a time, so that no rank holds all of it."""

from collections.abc import Iterator

import numpy as np

from gridlink import Grid
from gridlink.geometry import Cells

_BATCH = 1 << 15


def batches(band: range) -> Iterator[range]:
    return (band[at : at + _BATCH] for at in range(0, len(band), _BATCH))


def cells_in(grid: Grid, band: range) -> Cells:
    return grid.cells(np.arange(band.start, band.stop))


def masked_cells(grid: Grid) -> Iterator[Cells]:
    bits = grid.packed_mask()
    for some in batches(range(grid.size)):
        exists = np.unpackbits(bits[some.start // 8 :][: _BATCH // 8], count=len(some))
        if not exists.all():
            yield grid.cells(some.start + np.flatnonzero(exists == 0))
