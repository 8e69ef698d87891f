"""What is left of cells when others are cut out of them, as convex pieces that do not overlap."""

import numpy as np

from gridlink.grids import edges, polygons
from gridlink.grids.arrays import Bools, Floats, Ints, dot, spread, unit
from gridlink.grids.cells import Cells

_ON_THE_EDGE = 1e-15
_SAME_CORNER = 1e-12
"""Both in radians."""
_MOST_CORNERS = polygons.MAX_CORNERS // 4
"""Of a piece before it is cut, which adds some."""


def remainders(cells: Cells, wholes: Ints, whose: Ints, covers: Ints) -> tuple[Cells, Ints]:
    """Of the cells at `wholes`, the one at each of `whose` loses the cell at that of `covers`.

    `whose` ascends. Returns the pieces, and for each its place in `wholes`.
    """
    used, place = np.unique(np.append(wholes, covers), return_inverse=True)
    shapes, cell = _convex(cells.take(used))
    owner, part = _matches(place[: len(wholes)], cell)
    cover, window = _matches(place[len(wholes) :], cell)
    pieces, counts = shapes[part], np.bincount(whose[cover], minlength=len(wholes))
    firsts, outside = np.cumsum(counts) - counts, _outside_box if cells.parallels else _outside
    for nth in range(counts.max()):
        is_cut = counts[owner] > nth
        if not is_cut.any():
            break
        left, of = outside(pieces[is_cut], shapes[window[firsts[owner[is_cut]] + nth]])
        pieces = _joined([pieces[~is_cut], left])
        owner = np.append(owner[~is_cut], owner[is_cut][of])
    if cells.parallels:
        lon, lat = pieces[:, 0, [0, 1, 1, 0]], pieces[:, 1, [0, 0, 1, 1]]
    else:
        flat = polygons.degrees(pieces.reshape(-1, 3))
        lon, lat = (each.reshape(pieces.shape[:2]) for each in flat)
    index = np.arange(len(pieces))
    found = Cells(
        shape=index.shape, index=index, mask=index >= 0, lon=lon, lat=lat, parallels=cells.parallels
    )
    return found.take(found.area() > 0), owner


def _matches(wanted: Ints, ascending: Ints) -> tuple[Ints, Ints]:
    """The places of all pairs that are equal."""
    first = np.searchsorted(ascending, wanted)
    which, nth = spread(np.searchsorted(ascending, wanted, "right") - first)
    return which, first[which] + nth


def _joined(shapes: list[Floats]) -> Floats:
    most = max(each.shape[1] for each in shapes)
    return np.concatenate([each[:, np.arange(most).clip(max=each.shape[1] - 1)] for each in shapes])


def _convex(cells: Cells) -> tuple[Floats, Ints]:
    """Spans of longitude and latitude, or anticlockwise convex polygons; and each one's cell."""
    place = np.arange(len(cells))
    if cells.parallels:
        return cells.boxes().reshape(-1, 2, 2), place
    corners = cells.corners()
    spokes = corners - corners[:, :1]
    turn = dot(np.cross(spokes[:, :-1], spokes[:, 1:]).sum(axis=1), cells.moments())
    corners[turn < 0] = corners[turn < 0, ::-1]
    is_edge = np.asarray(_normals(corners).any(axis=2))
    is_split = is_edge.sum(axis=1) > _MOST_CORNERS
    corners = _kept(corners, is_edge)
    normals = _normals(corners)
    for nth in range(corners.shape[1]):
        is_split |= (_heights(corners, normals[:, nth], corners[:, nth]) < 0).any(axis=1)
    ears = [_triangles(corners[at, : is_edge[at].sum()]) for at in place[is_split]]
    place = np.append(place[~is_split], np.repeat(place[is_split], [*map(len, ears)] or 0))
    order = np.argsort(place, kind="stable")
    return _joined([corners[~is_split], *ears])[order], place[order]


def _triangles(ring: Floats) -> Floats:
    """Cuts off, again and again, the corner whose triangle the other corners keep best clear of."""
    found = []
    while len(ring) > 3:
        around = ring[(np.arange(len(ring))[:, None] + np.arange(len(ring))) % len(ring)]
        ears, others = around[:, :3], around[:, 3:]
        normals = _normals(ears)
        depth = np.min([_heights(others, normals[:, i], ears[:, i]) for i in range(3)], axis=0)
        is_convex = _heights(ears, normals[:, 0], ears[:, 0])[:, 2] >= 0
        best = np.where(is_convex, depth.max(axis=1), np.inf).argmin()
        found.append(ears[best])
        ring = np.delete(around[best], 1, axis=0)
    ears = np.stack([*found, ring])
    return np.asarray(ears[_heights(ears, _normals(ears)[:, 0], ears[:, 0])[:, 2] > 0])


def _normals(corners: Floats) -> Floats:
    """To the left of each edge; zero where a corner is repeated."""
    step = np.roll(corners, -1, axis=1) - corners
    normals = np.cross(corners, step)
    length = np.sqrt(dot(normals, normals))[..., None]
    return np.asarray(normals / np.where(length > _SAME_CORNER, length, np.inf))


def _heights(corners: Floats, normal: Floats, on: Floats) -> Floats:
    height = dot(corners - on[:, None], normal[:, None])
    return np.where(abs(height) > _ON_THE_EDGE, height, 0)


def _kept(corners: Floats, keeps: Bools) -> Floats:
    """Padded with each polygon's last."""
    counts = keeps.sum(axis=1)
    nth = np.minimum(np.arange(counts.max(initial=1)), counts[:, None] - 1)
    return np.asarray(corners[keeps][(np.cumsum(counts) - counts)[:, None] + nth])


def _above(corners: Floats, height: Floats) -> Floats:
    """Sutherland and Hodgman's method, for polygons with some corner above 0."""
    step, later = np.roll(corners, -1, axis=1) - corners, np.roll(height, -1, axis=1)
    crosses = height * later < 0
    way = height / np.where(crosses, height - later, np.inf)
    points = np.stack([corners, unit(corners + way[..., None] * step)], axis=2)
    keeps = np.stack([(height >= 0) & step.any(axis=2), crosses], axis=2)
    count = 2 * corners.shape[1]
    return _kept(points.reshape(-1, count, 3), keeps.reshape(-1, count))


def _outside(pieces: Floats, windows: Floats) -> tuple[Floats, Ints]:
    """The parts of each polygon outside its window, and the place of each part's polygon."""
    inside, at, normals = pieces, np.arange(len(pieces)), _normals(windows)
    parts, places = [pieces[:0]], [at[:0]]
    for nth in np.flatnonzero(normals.any(axis=(0, 2))):
        height = _heights(inside, normals[at, nth], windows[at, nth])
        is_out, is_in = (height < 0).any(axis=1), (height > 0).any(axis=1)
        parts.append(_above(inside[is_out], -height[is_out]))
        places.append(at[is_out])
        both = is_out & is_in
        inside = _joined([inside[~is_out], _above(inside[both], height[both])])
        at = np.append(at[~is_out], at[both])
    place, is_met = np.concatenate(places), np.isin(np.arange(len(pieces)), at)
    left = _joined([pieces[~is_met], _joined(parts)[is_met[place]]])
    return left, np.append(np.flatnonzero(~is_met), place[is_met[place]])


def _outside_box(pieces: Floats, windows: Floats) -> tuple[Floats, Ints]:
    """The same for boxes. A window may meet one from the west and, a turn later, from the east."""
    place = np.arange(len(pieces))
    turns = np.floor((pieces[:, 0, 0] - windows[:, 0, 0]) / 360)
    for turn in turns, turns + 1:
        moved = (windows + turn[:, None, None] * [[360], [0]])[place]
        common = moved.clip(pieces[..., :1], pieces[..., 1:])
        is_met = _is_wide(common)
        west, east, south, north = parts = np.stack([pieces[is_met]] * 4)
        west[:, 0, 1], east[:, 0, 0] = common[is_met, 0].T
        south[:, 1, 1], north[:, 1, 0] = common[is_met, 1].T
        parts[2:, :, 0] = common[is_met, 0]
        pieces = np.concatenate([pieces[~is_met], *parts])
        place = np.append(place[~is_met], np.tile(place[is_met], 4))
        pieces, place = pieces[_is_wide(pieces)], place[_is_wide(pieces)]
    return pieces, place


def _is_wide(spans: Floats) -> Bools:
    return np.asarray((spans[..., 1] - spans[..., 0] > edges.ROUND_OFF).all(axis=1))
