"""Which cells meet, judged by their corners alone, so that folds and seams need no description."""

import numpy as np

from gridlink.grids import polygons, search
from gridlink.grids.arrays import Ints, distinct, spread, starts_of
from gridlink.grids.cells import Cells

_CROWDED = 12
"""More cells than this meet only at a grid's pole, and are not all neighbours of each other."""


def meetings(cells: Cells) -> tuple[Ints, Ints]:
    """For each vertex, how many cells meet there; and those cells' places, vertex by vertex."""
    corners = cells.corners()
    each = corners.shape[1]
    tolerance = np.repeat(polygons.tolerance(cells.area(), cells.diameters()), each)
    vertex = search.coinciding(corners.reshape(-1, 3), tolerance)
    pairs = distinct(vertex * len(cells) + np.arange(len(vertex)) // each)
    vertex, cell = np.divmod(pairs, max(len(cells), 1))
    counts = np.bincount(vertex)
    return counts[counts > 0], cell


def neighbours(cells: Cells, chosen: Ints) -> tuple[Ints, Ints]:
    """Ascending pairs of a place in `chosen` and the place of a cell that touches it."""
    counts, members = meetings(cells)
    vertex = np.repeat(np.arange(len(counts)), counts)
    number = np.full(len(cells), -1)
    number[chosen] = np.arange(len(chosen))
    wanted = (number[members] >= 0) & (counts <= _CROWDED)[vertex]
    cell, vertex = members[wanted], vertex[wanted]
    entry, step = spread(counts[vertex])
    cell, other = cell[entry], members[starts_of(counts)[vertex][entry] + step]
    return np.divmod(
        distinct((number[cell] * len(cells) + other)[cell != other]), max(len(cells), 1)
    )
