"""Finds the cells that repeat earlier ones, in a grid of polygons too large to hold at once."""

from collections.abc import Callable
from pathlib import Path

import numpy as np

from gridlink.grids import polygons, search
from gridlink.grids.arrays import Ints, distinct, dot, unit
from gridlink.grids.block_file import BATCH
from gridlink.grids.cells import Cells
from gridlink.grids.edges import SINGLE_PRECISION
from gridlink.util.spill import spilling

_CENTROID = np.dtype([("index", np.int64), ("point", np.float64, 3), ("near", np.float64)])
_SLAB = 16 * np.radians(SINGLE_PRECISION)
"""The sphere is cut into slabs of this width, which are dealt out to the buckets in turn."""
_ACROSS = unit(np.array([3.0, 5.0, 7.0]))
"""The slabs' normal. It is oblique, so that no row of a grid lies in one slab."""


def repeated(size: int, cells_at: Callable[[Ints], Cells], scratch: Path) -> Ints:
    """The global indices of the cells for which `Cells.repeats` of the whole grid is true.

    Copies have one centroid, so they meet in a bucket. Only cells that meet another are compared.
    """
    buckets, suspects = size // BATCH + 1, []
    with spilling(scratch) as spill:
        for start in range(0, size, BATCH):
            cells = cells_at(np.arange(start, min(start + BATCH, size))).unmasked()
            found = np.empty(len(cells), _CENTROID)
            found["index"], found["point"] = cells.index, unit(cells.moments())
            found["near"] = polygons.tolerance(cells.area(), cells.diameters())
            reach = dot(found["point"], _ACROSS)[:, None] + found["near"][:, None] * [-1, 1]
            slabs = np.floor(reach / _SLAB).astype(np.int64) % buckets
            row, side = np.nonzero(np.diff(slabs, prepend=-1))
            spill.deal(slabs[row, side], found[row])
        for bucket in range(buckets):
            found = spill.records(bucket, _CENTROID)
            first = search.coinciding(found["point"].copy(), found["near"].copy())
            later = np.flatnonzero(first != np.arange(len(first)))
            suspects += [found["index"][later], found["index"][first[later]]]
    cells = cells_at(distinct(np.concatenate(suspects)))
    return cells.index[cells.repeats()]
