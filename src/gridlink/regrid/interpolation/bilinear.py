"""Interpolation between the centres of the source cells that surround each target's centre."""

import numpy as np

from gridlink.grids import edges, polygons
from gridlink.grids.arrays import Floats, Ints, distinct, dot, locate, sums, unit
from gridlink.grids.cells import Cells
from gridlink.grids.search import BoxTree, enclose
from gridlink.regrid.adjacency import Vertices
from gridlink.regrid.nearest import closest
from gridlink.regrid.rows import Rows, collect

_NEGLIGIBLE = 1e-11
"""A weight that only says that a target's centre lies a rounding error off a source's."""
_COLLAPSED = 1e-6
"""Centres that are closer than this share of their ring's longest side are at one point."""
_NUDGE = 1e-7
"""Such centres go round their ring in the order of their cells' centroids."""

_Entries = tuple[Ints, Ints, Floats]
"""Places in the target, places in the source, and weights."""


def interpolate(source: Cells, target: Cells, overlaps: Rows) -> Rows:
    """A target that no centres surround, at a coast or rim, takes the source it overlaps most."""
    cell, place, weight = (_on_lattice if source.rectilinear else _on_mesh)(source, target)
    real = weight > _NEGLIGIBLE
    cell, place, weight = cell[real], place[real], weight[real]
    total = sums(cell, weight, len(target))

    under = overlaps.targets()
    alone = np.flatnonzero(total[under] == 0)
    alone = alone[np.lexsort((-overlaps.weights[alone], under[alone]))]
    alone = alone[np.diff(under[alone], prepend=-1) > 0]
    return collect(
        len(target),
        np.concatenate([cell, under[alone]]),
        np.concatenate([source.index[place], overlaps.sources[alone]]),
        np.concatenate([weight / total[cell], np.ones(len(alone))]),
    )


def _rounding(cells: Cells) -> Floats:
    """How far each cell's centre may be from its true place."""
    lines = (cells.lon, cells.lat, cells.lon_centres, cells.lat_centres)
    given = tuple(each for each in lines if each is not None)
    if cells.rectilinear:
        return np.broadcast_to(edges.rounding_of(given, edges.LAST_BIT), len(cells))
    return np.asarray(edges.LAST_BIT * edges.is_rounded(np.column_stack(given)).any(axis=1))


def _on_lattice(source: Cells, target: Cells) -> _Entries:
    """Linear in longitude and latitude. On a global grid it carries on over the poles."""
    lon, lat = target.centres()
    lon_line, lat_line = source.centre_lines()
    original = edges.originals(source.lon)
    is_round = np.ptp(source.lon) >= 360 - edges.SINGLE_PRECISION

    columns = np.flatnonzero(original == np.arange(len(original)))
    columns = columns[np.argsort(lon_line[columns])]
    lon_line, middle = lon_line[columns], (source.lon[0] + source.lon[-1]) / 2
    if is_round:
        within = lon_line < lon_line[0] + 360 - edges.ROUND_OFF
        columns = np.append(columns[within], columns[0])
        lon_line, middle = np.append(lon_line[within], lon_line[0] + 360), lon_line[0] + 180

    rows = np.argsort(lat_line)
    lat_line, shift = lat_line[rows], np.zeros(len(rows))
    for end, pole in ((0, -90), (-1, 90)):
        if is_round and 0 < abs(pole - lat_line[end]) <= np.abs(np.diff(source.lat)).max():
            at = len(rows) if end else 0
            lat_line = np.insert(lat_line, at, 2 * pole - lat_line[end])
            rows, shift = np.insert(rows, at, rows[end]), np.insert(shift, at, 180)

    most = np.maximum(_rounding(target), _rounding(source)[:1].sum())
    row, down = _bracket(lat_line, lat, most)
    lon = lon[:, None] + shift[row]
    column, across = _bracket(lon_line, lon - 360 * np.round((lon - middle) / 360), most[:, None])
    wanted = (rows[row][..., None] * len(original) + columns[column]).ravel()

    source_row, source_column = source.rows_and_columns()
    known = source_row * len(original) + original[source_column]
    order = np.argsort(known, kind="stable")
    place, present = locate(known[order], wanted)
    weight = (down[..., None] * across).ravel()
    return np.flatnonzero(present) // 4, order[place[present]], weight[present]


def _bracket(line: Floats, x: Floats, most: Floats) -> tuple[Ints, Floats]:
    """The two ascending values round each x, and their shares. Beyond the ends, the end has all."""
    low = np.clip(np.searchsorted(line, x, "right") - 1, 0, len(line) - 1)
    high = np.minimum(low + 1, len(line) - 1)
    x, gap = edges.onto(x, line[low], line[high], most), line[high] - line[low]
    share = np.clip((x - line[low]) / np.where(gap > 0, gap, np.inf), 0, 1)
    return np.stack([low, high], axis=-1), np.stack([1 - share, share], axis=-1)


def _on_mesh(source: Cells, target: Cells) -> _Entries:
    """Within the ring of centres round a vertex of the source grid. The first ring found stands."""
    vertices, centres = Vertices(source), source.points()
    ordering = centres + _NUDGE * unit(source.moments())
    lon, lat = target.centres()
    points, (east, north) = polygons.vectors(lon, lat), polygons.tangents(lon, lat)
    found = [_on_centres(source, target)]
    left = np.setdiff1d(np.arange(len(target)), found[0][0], assume_unique=True)
    for count in distinct(vertices.counts[vertices.counts >= 3]):
        rings = vertices.rings(count)
        asked, ring = BoxTree(enclose(centres[rings])).meeting(enclose(points[left, None]))
        order = np.lexsort((ring, asked))
        cell, rings = left[asked[order]], rings[ring[order]]
        around = centres[rings]
        height = dot(around, points[cell, None])
        x, y = (dot(around, axis[cell, None]) / np.maximum(height, 1e-3) for axis in (east, north))
        u, v = (
            dot(ordering[rings], a[cell, None]) / np.maximum(height, 1e-3) for a in (east, north)
        )
        turn = np.argsort(np.arctan2(v - v.mean(1)[:, None], u - u.mean(1)[:, None]), axis=1)
        weight = np.empty_like(x)
        shares = _wachspress(np.take_along_axis(x, turn, 1), np.take_along_axis(y, turn, 1))
        np.put_along_axis(weight, turn, shares, 1)
        inside = np.flatnonzero(weight.any(axis=1) & (height.min(axis=1) > 1e-3))
        inside = inside[np.diff(cell[inside], prepend=-1) > 0]
        found.append(
            (np.repeat(cell[inside], count), rings[inside].ravel(), weight[inside].ravel())
        )
        left = np.setdiff1d(left, cell[inside], assume_unique=True)
    cell, place, weight = map(np.concatenate, zip(*found, strict=True))
    return cell, place, weight


def _on_centres(source: Cells, target: Cells) -> _Entries:
    """A target that is on a source's centre, but for rounding, takes that source alone."""
    index, degrees = closest(target, source)
    cell = np.flatnonzero(degrees <= edges.LAST_BIT)
    place = np.searchsorted(source.index, index[cell])
    on = np.radians(degrees[cell]) <= np.sqrt(source.area()[place]) / 1000
    places, each = np.unique(place, return_inverse=True)
    most = np.maximum(_rounding(target.take(cell)), _rounding(source.take(places))[each])
    on &= degrees[cell] <= np.maximum(most, np.degrees(_NEGLIGIBLE))
    return cell[on], place[on], np.ones(on.sum())


def _wachspress(x: Floats, y: Floats) -> Floats:
    """The origin's coordinates in anticlockwise polygons, the largest scaled to 1; 0 if outside.

    They are barycentric in a triangle and bilinear in a parallelogram, and exact for linear fields
    in any convex polygon.
    """
    dx, dy = np.roll(x, -1, axis=1) - x, np.roll(y, -1, axis=1) - y
    size = np.maximum((dx * dx + dy * dy).max(axis=1, keepdims=True), 1e-40)
    # Where two centres coincide, only the direction of the edge between them matters.
    is_point = dx * dx + dy * dy < _COLLAPSED**2 * size
    dx, dy = (np.where(is_point, np.roll(d, 1, 1) + np.roll(d, -1, 1), d) for d in (dx, dy))
    facing = (x * dy - y * dx) / size
    bend = (np.roll(dx, 1, axis=1) * dy - np.roll(dy, 1, axis=1) * dx) / size
    inside = (facing.min(axis=1) >= -_NEGLIGIBLE) & (facing.max(axis=1) > _NEGLIGIBLE)
    inside &= (dx * dx + dy * dy >= _COLLAPSED**2 * size).all(axis=1)
    facing = np.where(facing > _NEGLIGIBLE, facing, 1e-30)
    weight = np.maximum(bend, _NEGLIGIBLE) / (facing * np.roll(facing, 1, axis=1))
    return np.asarray(weight / weight.max(axis=1, keepdims=True) * inside[:, None])
