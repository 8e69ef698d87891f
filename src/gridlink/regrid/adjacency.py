"""Which cells meet, judged by their corners alone, so that folds and seams need no description."""

import numpy as np

from gridlink.grids import boxes, polygons, search
from gridlink.grids.arrays import Floats, Ints, distinct, dot, spread, starts_of
from gridlink.grids.cells import Cells
from gridlink.grids.edges import SINGLE_PRECISION

_CROWDED = 12
"""More cells than this meet only at a grid's pole, and are not all neighbours of each other."""


class Vertices:
    """The places where cells' corners coincide, in the order of their first cells."""

    def __init__(self, cells: Cells) -> None:
        corners = cells.corners()
        self._cells, each = max(len(cells), 1), corners.shape[1]
        tolerance = np.repeat(polygons.tolerance(cells.area(), cells.diameters()), each)
        self._points = corners.reshape(-1, 3)
        first = search.coinciding(self._points, tolerance)
        self._of_corner = first.reshape(-1, each)
        corner, cell = _touching(cells, each)
        pairs = distinct(first[corner] * self._cells + cell)
        vertex, self._members = np.divmod(pairs, self._cells)
        self.counts = np.bincount(vertex, minlength=len(first))
        """How many cells meet at each. A vertex has the number of its first corner."""
        self._starts = starts_of(self.counts)

    def rings(self, count: int) -> Ints:
        """The cells' places, (vertices, count), at each vertex where that many meet."""
        first = self._starts[:-1][self.counts == count]
        return np.asarray(self._members[first[:, None] + np.arange(count)])

    def neighbours(self, chosen: Ints) -> tuple[Ints, Ints]:
        """Ascending pairs of a place in `chosen` and the place of a cell that touches it."""
        vertex = self._of_corner[chosen].ravel()
        counts = self.counts[vertex]
        corner, step = spread(np.where(counts <= _CROWDED, counts, 0))
        cell = corner // self._of_corner.shape[1]
        other = self._members[self._starts[vertex][corner] + step]
        return np.divmod(distinct((cell * self._cells + other)[chosen[cell] != other]), self._cells)

    def across_poles(self, chosen: Ints, centres: Floats) -> tuple[Ints, Ints]:
        """Further pairs: of a cell at a grid's pole, and the one that lies most nearly opposite.

        A row of centres on the pole itself tells no slope. For those it is that cell's neighbours.
        """
        from scipy.spatial import KDTree

        cell, corner = np.nonzero(self.counts[self._of_corner[chosen]] > _CROWDED)
        pairs = distinct(self._of_corner[chosen[cell], corner] * self._cells + cell)
        vertex, cell = np.divmod(pairs, self._cells)
        pole, other = self._points[vertex], np.empty_like(cell)
        away = centres[chosen[cell]] - pole
        is_on_it = dot(away, away) < np.radians(SINGLE_PRECISION) ** 2
        corners = self._points.reshape(*self._of_corner.shape, 3)
        for each in distinct(vertex):
            ring, at = self._members[self._starts[each] : self._starts[each + 1]], vertex == each
            other[at] = ring[KDTree(centres[ring]).query(pole[at] - away[at])[1]]
            if (at := at & is_on_it).any():
                mirrored = 2 * pole[at] - corners[chosen[cell[at]]].mean(axis=1)
                other[at] = ring[KDTree(corners[ring].mean(axis=1)).query(mirrored)[1]]
        is_across = (dot(centres[other] - pole, away) < 0) & ~is_on_it
        each, beyond = self.neighbours(other[is_on_it])
        return np.append(cell[is_across], cell[is_on_it][each]), np.append(other[is_across], beyond)


def _touching(cells: Cells, each: int) -> tuple[Ints, Ints]:
    """Pairs of a corner and a cell at it: its own, and any box along whose edge it lies."""
    corner = np.arange(len(cells) * each)
    if not cells.parallels:
        return corner, corner // each
    lon, lat = (values.ravel() for values in cells.corner_degrees())
    near = np.repeat(np.minimum(cells.diameters() / 1000, SINGLE_PRECISION), each)
    points = np.stack([lon - near, lon + near, lat - near, lat + near], axis=1)
    return boxes.Index(cells.boxes()).meeting(points)[:2]
