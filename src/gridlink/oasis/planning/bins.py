"""SCRIPR's bins, which restrict where a target's neighbours are sought.

A source is in each bin that the quadrangle from its centre to the next ones touches. A search
covers all cells, in the grid's order, from the first source in its bins to the last.
"""

import numpy as np

from gridlink.grids.arrays import Floats, Ints, spread
from gridlink.oasis.planning.grid_files import FileGrid
from gridlink.regrid.stencils import WIDEST_SEAM, Centres


def searched(source: FileGrid, targets: Centres, bins: tuple[int, int], widely: bool) -> Ints:
    """(targets, 2): the first and last source. `widely` adds the bins on either side, aslant."""
    rows, columns = bins
    first, last = np.full(bins, source.size), np.full(bins, -1)
    lon, lat = _quadrangles(source)
    south, high = _touched((lat + 90) / 180, rows)
    west, wide = _touched(lon / 360, columns)
    is_cut = (np.ptp(lon, axis=0) >= 180) & (columns > 1)  # One across 0° is in no bin.
    cell, step = spread(high * wide * ~is_cut)
    places = south[cell] + step // wide[cell], west[cell] + step % wide[cell]
    np.minimum.at(first, places, cell)
    np.maximum.at(last, places, cell)
    shifts = np.array([[-1], [0], [1]] if widely else [[0]])
    at = tuple(
        (_bin(share, count) + shifts).clip(0, count - 1)
        for share, count in (((targets[1] + 90) / 180, rows), (targets[0] % 360 / 360, columns))
    )
    return np.stack([first[at].min(axis=0), last[at].max(axis=0)], axis=1)


def _bin(share: Floats, count: int) -> Ints:
    """On a border, the later one."""
    return np.floor(share * count).astype(np.int64).clip(0, count - 1)


def _touched(shares: Floats, count: int) -> tuple[Ints, Ints]:
    """The first bin, and how many."""
    first = count - 1 - _bin(1 - shares.min(axis=0), count)
    return first, np.maximum(_bin(shares.max(axis=0), count) - first + 1, 1)


def _quadrangles(grid: FileGrid) -> Centres:
    """(4, cells). The last row or column is followed by the first, if that is near."""
    places = np.stack([grid.centres[0] % 360, grid.centres[1]])
    index = np.arange(grid.size).reshape(grid.shape)

    def steps(lines: Ints) -> Ints:
        ahead, ends = np.roll(lines, -1, axis=0) - lines, places[:, lines[-1]]
        gap, pace = (np.abs(ends - places[:, lines[at % len(lines)]]) for at in (0, -2))
        ahead[-1] *= (gap <= WIDEST_SEAM * pace).all(axis=0)
        return ahead

    north, east = steps(index), steps(index.T).T
    corners = np.reshape([index, index + east, index + east + north, index + north], (4, -1))
    return places[0][corners], places[1][corners]
