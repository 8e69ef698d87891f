"""Source cells that overlap each other, and so would count twice, whatever the target.

The number of cells over a place changes only across an edge that no cell has from the other side.
So wherever cells overlap, one of those at a coast or a rim is among them, and only those are cut.
"""

from functools import reduce

import numpy as np
from numpy.typing import NDArray

from gridlink.errors import ConfigError
from gridlink.grids import boxes
from gridlink.grids.arrays import Bools, Floats, Ints, locate
from gridlink.grids.batches import in_batches
from gridlink.grids.cells import Cells
from gridlink.grids.edges import SINGLE_PRECISION
from gridlink.regrid import clipping

TWICE = 1e-3
"""The share of a cell that may be covered twice, as corners with few digits leave it."""

_MIX = np.uint64(0x9E3779B97F4A7C15)


def refuse_overlaps(source: Cells, used: Ints, grid: str) -> None:
    """Among the cells with the global indices `used`. Repeats count once, so they may overlap."""
    if source.rectilinear:
        return
    counts = source.mask & ~source.repeats() & np.isin(source.index, used)
    if not counts.any():
        return
    cells = source if counts.all() else source.take(counts)
    is_wrapped_twice = cells.area().sum() > 4 * np.pi * (1 + TWICE)
    rim = cells if is_wrapped_twice else cells.take(_at_a_rim(cells))
    if not len(rim):
        return
    bins = rim.cover(180)
    is_near = in_batches(lambda at: cells.take(at).touching(bins), len(cells))
    near = cells.take(np.concatenate(is_near))
    rows = clipping.conservative(near, rim, moments=False)
    cover = rows.sums()
    rounding = 4 * np.radians(SINGLE_PRECISION) * np.radians(rim.diameters()) / rim.area()
    wrong = cover > 1 + np.maximum(TWICE, rounding)
    if not wrong.any():
        return
    worst = np.where(wrong, cover, 0).argmax()
    under = rows.sources[rows.starts[worst] : rows.starts[worst + 1]]
    remedy = "Mask or mend those that overlap"
    if not cells.parallels and boxes.need_parallels(cells.lon, cells.lat, cells.mask):
        remedy = "Give parallels=True to Grid.polygons on every rank, or mend those that overlap"
    raise ConfigError(
        f"cells of {grid} overlap, and would count twice: they cover their own cell "
        f"{rim.index[worst]} {cover[worst]:.3f} times. {remedy} among "
        f"{', '.join(map(str, under[:12]))}{', ...' if len(under) > 12 else '.'}"
    )


def _at_a_rim(cells: Cells) -> Bools:
    """For each cell: has it an edge that is not also that of just one cell on the other side?"""
    each = np.concatenate(in_batches(lambda at: _edges(cells.lon[at], cells.lat[at]), len(cells)))
    ordered = np.sort(each, axis=None)
    step = ordered[1:] ^ ordered[:-1]
    is_pair = np.concatenate([[False], step == 1, [False]])
    alone = ordered[~(is_pair[1:] | is_pair[:-1])]
    alone = alone[alone != 0]
    marked = np.zeros(1 << min(256 * len(alone), 16 * len(cells)).bit_length(), bool)
    low_bits = len(marked) - 1
    marked[alone & low_bits] = True

    def search(batch: slice) -> Bools:
        """Other edges share those bits, all over the grid. Each would bring in its whole bin."""
        found: Bools = reduce(np.logical_or, marked[each[batch] & low_bits].T)
        found[found] = locate(alone, each[batch][found])[1].any(axis=1)
        return found

    return np.concatenate(in_batches(search, len(cells)))


def _edges(lon: Floats, lat: Floats) -> NDArray[np.int64]:
    """A hash of each edge's ends, whose last bit says which side its cell is on; 0 for padding."""
    east = lon - 360 * np.floor(lon / 360) + 0.0
    ends = (east.view(np.uint64) >> 8) * _MIX
    ends = ((ends ^ ends >> 32) + (lat + 0.0).view(np.uint64)) * _MIX
    ends ^= ends >> 32
    following = np.roll(ends, -1, axis=1)
    x, y = lon - lon[:, :1], lat - lat[:, :1]
    x -= 360 * np.rint(x / 360)
    is_clockwise = np.vecdot(x[:, :-1], y[:, 1:]) < np.vecdot(x[:, 1:], y[:, :-1])
    keys = (ends + following) << 1 | ((ends < following) ^ is_clockwise[:, None])
    return np.where(ends == following, 0, keys.view(np.int64))
