"""Where strays may come from, worked out on bins of latitude and longitude."""

import math

import numpy as np

from gridlink.grids import cover, polygons
from gridlink.grids.arrays import Bools, Floats
from gridlink.grids.cells import Cells


def across(rows: int) -> float:
    """In degrees, at least the diagonal of a bin."""
    return math.sqrt(2) * 180 / rows + 0.01


def distances(bins: Bools, others: Bools) -> Floats:
    """In degrees, from the middle of each true bin to that of the nearest true one of `others`."""
    from scipy.spatial import KDTree

    def middles(chosen: Bools) -> Floats:
        lat, lon = (np.array(np.nonzero(chosen)) + 0.5) * (180 / len(chosen))
        return polygons.vectors(lon, lat - 90)

    chords = np.zeros(np.count_nonzero(bins))
    tree = KDTree(middles(others), leafsize=32, balanced_tree=False, compact_nodes=False)
    chords[~others[bins]] = tree.query(middles(bins & ~others))[0]
    return np.asarray(np.degrees(2 * np.arcsin(np.minimum(chords / 2, 1))))


def within(bins: Bools, others: Bools, degrees: Floats | float) -> Bools:
    """Those of `bins` that are so near to `others`."""
    found = np.zeros_like(bins)
    found[bins] = distances(bins, others) <= degrees
    return found


def nearest_to(own: Bools, among: Bools, bins: Bools, slack: float) -> Bools:
    """Those of `bins` to which `own` is as near as any of `among`, but for `slack` degrees."""
    return within(bins, own, distances(bins, among) + slack)


def catchment(sources: Bools, own: Cells, around: Cells, spread: float, finest: int) -> Bools:
    """The bins, in `finest` rows, whose nearest target may be within `spread` degrees of `own`."""
    ours, theirs = (
        cover.paint(np.repeat(np.stack(cells.centres(), axis=1), 2, axis=1), finest)
        for cells in (own, around)
    )
    ours |= within(theirs, ours, spread + across(finest)) if spread else False
    bins = sources
    for rows in sorted({len(sources), finest}):
        bins = bins.repeat(rows // len(bins), axis=0).repeat(rows // len(bins), axis=1)
        near, every = (
            each.reshape(rows, finest // rows, 2 * rows, -1).any(axis=(1, 3))
            for each in (ours, theirs)
        )
        bins = nearest_to(np.asarray(near), np.asarray(every), bins, 2 * across(rows))
    return bins
