"""The share of a target that sources cover, where they may overlap each other, as panels do."""

import numpy as np

from gridlink.grids import polygons
from gridlink.grids.arrays import Floats, Ints, distinct, locate, sums, unit
from gridlink.grids.cells import Cells
from gridlink.regrid import clipping
from gridlink.regrid.overlaps import TWICE
from gridlink.regrid.rows import Rows

_PARTS = 16
"""Along each side of a cell."""
_AT_ONCE = 256


def covered_once(overlaps: Rows, source: Cells, target: Cells) -> Floats:
    """For each of these conservative rows, its sum less what it counts twice.

    Such a target is cut into parts, of which none counts for more than itself. That is exact but
    for parts that have both a rim and an overlap.
    """
    shares = overlaps.sums()
    if not source.rectilinear and len(overlaps.sources):
        cells = source.take(locate(source.index, distinct(overlaps.sources))[0])
        doubled = cells.index[clipping.conservative(cells, cells, False).sums() > 1 + TWICE]
        suspects = distinct(overlaps.targets()[np.isin(overlaps.sources, doubled)])
        for first in range(0, len(suspects), _AT_ONCE):
            at = suspects[first : first + _AT_ONCE]
            parts, whole = _parts(target.take(at))
            cover, area = clipping.conservative(cells, parts, False).sums(), parts.area()
            once = sums(whole, cover.clip(max=1) * area, len(at)) / sums(whole, area, len(at))
            # Which other targets are suspects depends on the shard, so theirs must keep their bits.
            shares[at] = np.where(shares[at] - once > TWICE, once, shares[at])
    return shares.clip(max=1)


def _parts(cells: Cells) -> tuple[Cells, Ints]:
    """Boxes of boxes, or triangles of polygons, and the place of each one's cell."""
    if cells.boxed:
        west, east, south, north = cells.boxes().T[..., None, None]
        row, column = np.divmod(np.arange(_PARTS**2)[:, None], _PARTS)
        lon = west + (east - west) * (column + np.array([0, 1, 1, 0])) / _PARTS
        lat = np.minimum(south + (north - south) * (row + np.array([0, 0, 1, 1])) / _PARTS, north)
    else:
        corners, centre = cells.corners()[:, :, None, None], unit(cells.moments())
        along, across = _triangles(_PARTS // 2).transpose(2, 0, 1)[..., None]
        points = along * corners + across * np.roll(corners, -1, axis=1)
        points += (1 - along - across) * centre[:, None, None, None]
        lon, lat = polygons.degrees(unit(points.reshape(-1, 3)))
    lon, lat = (each.reshape(-1, 4 if cells.boxed else 3) for each in (lon, lat))
    index = np.arange(len(lon))
    parts = Cells(
        shape=index.shape, index=index, mask=index >= 0, lon=lon, lat=lat, parallels=cells.boxed
    )
    whole = index // (len(index) // len(cells))
    is_real = parts.area() > 1e-9 * cells.area()[whole]  # A repeated corner makes no triangle.
    return parts.take(is_real), whole[is_real]


def _triangles(count: int) -> Floats:
    """The corners of those that tile the one at (0, 0), (1, 0) and (0, 1)."""
    steps = np.stack(np.divmod(np.arange(count**2), count), axis=1)[:, None]
    halves = np.array([[[0, 0], [1, 0], [0, 1]], [[1, 0], [1, 1], [0, 1]]])
    found = np.concatenate([steps + half for half in halves])
    return np.asarray(found[found.sum(axis=2).max(axis=1) <= count] / count)
