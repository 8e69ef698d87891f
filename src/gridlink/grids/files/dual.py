"""A cell round each node of a mesh, through the middles of the edges and faces that meet there."""

import numpy as np

from gridlink.grids.arrays import Bools, Ints, dot, spread, unit
from gridlink.grids.files.netcdf import MAX_VALUES, File
from gridlink.grids.files.outline import LonLat
from gridlink.grids.polygons import MAX_CORNERS, tangents, vectors
from gridlink.grids.portable import arctan2, degrees


def corners(file: File, table: Ints, used: Bools, nodes: LonLat) -> LonLat:
    """`table` lists each face's nodes, from 0. A node that no face has gets only NaN."""
    points = vectors(*nodes)
    used = used & ~np.tril(table[:, :, None] == table[:, None], -1).any(axis=2)  # padding
    sizes, node = used.sum(axis=1), table[used]
    face, slot = spread(sizes)
    before, after = (node[np.arange(len(node)) - slot + (slot + n) % sizes[face]] for n in (-1, 1))
    middle = unit(np.where(used[..., None], points[table * used], 0).sum(axis=1))[face]
    is_clockwise = dot(np.cross(points[after] - points[node], middle), points[node]) < 0
    before, after = np.where(is_clockwise, [after, before], [before, after])

    # Each face gives a node one wedge, which runs anticlockwise from `after` round to `before`.
    east, north = tangents(*nodes)
    order = np.lexsort((arctan2(dot(middle, north[node]), dot(middle, east[node])), node))
    node, before, after, middle = node[order], before[order], after[order], middle[order]
    wedges = np.bincount(node, minlength=len(points))
    if wedges.max() > MAX_CORNERS // 2 or 4 * wedges.max() * len(points) > MAX_VALUES:
        raise file.error(f"{wedges.max()} faces meet at node {wedges.argmax()}: too many.")
    turn = spread(wedges)[1]
    is_open = before != after[np.arange(len(node)) - turn + (turn + 1) % wedges[node]]

    found = np.full((2, len(points), wedges.max(), 4), np.nan)
    own = points[node]
    found[:, node, turn, 0] = degrees(own + points[after])
    found[:, node, turn, 1] = degrees(middle)
    for place, point in ((2, own + points[before]), (3, own)):  # along a coast
        found[:, node[is_open], turn[is_open], place] = degrees(point[is_open])
    lon, lat = found.reshape(2, len(points), -1)
    return lon, lat
