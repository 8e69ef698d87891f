"""Tells a mesh that leaves its land out, as an ocean's often does, from that of a region."""

import numpy as np

from gridlink.grids import polygons, search
from gridlink.grids.arrays import Floats, Ints, dot, sums
from gridlink.grids.cells import Cells


def has_island(cells: Cells) -> bool:
    """Whether these polygons surround a hole, other than one at a pole.

    A channel round the globe has such a hole at each pole. A hole must also have half the area of a
    cell at its shore, since cells that do not meet corner to corner leave slits between them.
    """
    from scipy.sparse import coo_array
    from scipy.sparse.csgraph import connected_components

    start, end, cell, points = _rim(cells)
    if not len(cell):
        return False
    vertices, (start, end) = _renumbered(start, end)
    links = coo_array((np.ones(len(cell)), (start, end)), shape=(len(vertices),) * 2)
    count, loop_of = connected_components(links, directed=False)
    loop, height = loop_of[start], points[vertices, 2]
    lon = np.radians(polygons.degrees(points[vertices])[0])
    turn = (lon[end] - lon[start] + np.pi) % (2 * np.pi) - np.pi
    # By Green's theorem. With the cells on its left, a loop round a hole goes clockwise.
    hole = sums(loop, turn * (height[start] + height[end]) / 2, count)
    smallest = np.full(count, np.inf)
    np.minimum.at(smallest, loop, cells.area()[cell])
    return bool(((abs(sums(loop, turn, count)) < np.pi) & (hole > smallest / 2)).any())


def _rim(cells: Cells) -> tuple[Ints, Ints, Ints, Floats]:
    """The edges that only one cell has, with it on their left: their vertices, and its place.

    Last come the vertices' unit vectors.
    """
    corners = cells.corners()
    points, each = corners.reshape(-1, 3), corners.shape[1]
    near = np.repeat(polygons.tolerance(cells.area(), cells.diameters()), each)
    ring = search.coinciding(points, near).reshape(-1, each).astype(np.int64)
    sides = corners - corners[:, :1]
    normal = np.cross(sides[:, :-1], sides[:, 1:]).sum(axis=1)
    ring = np.where(dot(normal, corners[:, 0])[:, None] > 0, ring, ring[:, ::-1])
    start, end = ring.ravel(), np.roll(ring, -1, axis=1).ravel()
    lone = np.flatnonzero(~np.isin(start * len(points) + end, end * len(points) + start))
    return start[lone], end[lone], lone // each, points


def _renumbered(start: Ints, end: Ints) -> tuple[Ints, Ints]:
    vertices, places = np.unique(np.concatenate([start, end]), return_inverse=True)
    return vertices, places.reshape(2, -1)
