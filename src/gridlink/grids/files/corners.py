"""Cell boundaries for files that give only centres, and one-dimensional bounds made into edges."""

import numpy as np

from gridlink.grids.arrays import Bools, Floats
from gridlink.grids.edges import SINGLE_PRECISION
from gridlink.grids.files.halo import surrounded
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.outline import LonLat, Outline, quadrilaterals
from gridlink.grids.files.units import on_sphere
from gridlink.grids.polygons import vectors
from gridlink.grids.portable import degrees
from gridlink.grids.readings import replaceable

_ROUNDING = 0.02
"""The share of a cell's width by which two edges may differ and be the same edge."""

_POLAR_GAP = 0.4
"""A global grid that ends within this share of a row of a pole reaches it (Gaussian: 0.27)."""

_LOPSIDED = 0.25
"""The share of its diagonal by which an inferred cell's middle may miss its centre."""

_SKIP, _LEAP = 1.75, 4.0
"""Points are left out where a step along an axis is this many times both of the steps beside it,
or that many times either. One missing point doubles a step."""

_LINES = 64
"""How many of a lattice's lines are looked along for its holes."""


def to_degrees(directions: Floats) -> LonLat:
    lon, lat = degrees(directions.reshape(-1, 3))
    return lon.reshape(directions.shape[:-1]), lat.reshape(directions.shape[:-1])


def axis_edges(file: File, name: str, centres: Floats, bounds: Floats | None, lon: bool) -> Floats:
    """The edges along one axis, from its bounds (n, 2) or else half way between its centres."""
    if np.isnan(centres).any() or (bounds is not None and np.isnan(bounds).any()):
        raise file.error(f'the axis "{name}" or its bounds have missing values.')
    if lon and not _is_monotonic(centres):
        centres = np.unwrap(centres, period=360)
    if not _is_monotonic(centres):
        raise file.error(f'the axis "{name}" neither rises nor falls all the way.')
    if not lon and not on_sphere(np.zeros(1), centres).all():
        raise file.error(
            f'"{name}" holds a latitude of {centres[abs(centres).argmax()]:g} degrees. Check the '
            "options lon, lat and units."
        )
    if bounds is not None:
        edges = _join(file, name, centres, bounds, lon)
    elif (jumps := jumps_in(abs(np.diff(centres)))).any():
        before, after = centres[jumps.argmax() :][:2]
        raise file.error(
            f'the axis "{name}" jumps from {before:g} to {after:g}, and without bounds nothing '
            "says where the cells on either side end. Use a file that has bounds for it, or that "
            "has the points between as missing values."
        )
    elif centres.size > 1:
        padded = np.pad(centres, 1, "reflect", reflect_type="odd")
        edges = (padded[:-1] + padded[1:]) / 2
    else:
        raise file.error(f'the axis "{name}" has one point and no bounds, so it has no width.')
    return _close_ring(edges) if lon else edges.clip(-90, 90)


@replaceable
def jumps_in(steps: Floats) -> Bools:
    """Which steps, along the first axis, pass over points that were left out."""
    if len(steps) < 2:
        return np.zeros(steps.shape, bool)
    before, after = np.insert(steps[:-1], 0, steps[1], 0), np.append(steps[1:], steps[-2:-1], 0)
    skips = steps > _SKIP * np.maximum(before, after)
    for end, inner in ((0, steps[1:3]), (-1, steps[-3:-1])):  # or the axis may just be stretched
        skips[end] &= (len(inner) == 2) & (np.ptp(inner, axis=0) < 0.2 * inner[0])
    return np.asarray(skips | (steps > _LEAP * np.minimum(before, after)))


def rectilinear_edges(
    file: File,
    names: tuple[str, str],
    centres: LonLat,
    bounds: tuple[Floats | None, Floats | None] = (None, None),
) -> LonLat:
    lon = axis_edges(file, names[0], centres[0], bounds[0], lon=True)
    lat = axis_edges(file, names[1], centres[1], bounds[1], lon=False)
    if bounds[1] is None and abs(lon[-1] - lon[0]) > 360 - 1e-9:
        for end, inner in ((0, 1), (-1, -2)):
            pole = np.copysign(90, lat[end] - lat[inner])
            if abs(pole - lat[end]) < _POLAR_GAP * abs(lat[end] - lat[inner]):
                lat[end] = pole
    return lon, lat


def rectilinear(
    file: File,
    names: tuple[str, str],
    centres: LonLat,
    bounds: tuple[Floats | None, Floats | None] = (None, None),
) -> Outline:
    """The grid of two one-dimensional axes."""
    shape = (centres[1].size, centres[0].size)
    file.check_cells(shape[0] * shape[1])
    lon, lat = np.broadcast_arrays(centres[0], centres[1][:, None])
    if any(_has_hole(centres[k], bounds[k], lon=not k) for k in (0, 1)):
        across, up = (_intervals(file, names[k], centres[k], bounds[k], lon=not k) for k in (0, 1))
        x, y = np.broadcast_arrays(across[:, [0, 1, 1, 0]], up[:, None, [0, 0, 1, 1]])
        corners = x.reshape(-1, 4), y.reshape(-1, 4)
        return Outline(shape, corners=corners, centres=(lon, lat), parallels=True)
    return Outline(shape, edges=rectilinear_edges(file, names, centres, bounds), centres=(lon, lat))


def _has_hole(centres: Floats, bounds: Floats | None, lon: bool) -> bool:
    """Whether whole rows or columns are left out between cells that otherwise meet."""
    if bounds is None or centres.size < 2:
        return False
    start, end = _ends(centres, bounds, lon)
    width = np.minimum(abs(end - start)[1:], abs(end - start)[:-1])
    gap = (start[1:] - end[:-1]) * np.sign(centres[-1] - centres[0]) / width
    meets, is_hole = abs(gap) <= _ROUNDING, gap > 0.5
    return _is_monotonic(centres) and bool(is_hole.any() and (meets | is_hole).all())


def _intervals(file: File, name: str, centres: Floats, bounds: Floats | None, lon: bool) -> Floats:
    """The two ends of each row or column."""
    if bounds is not None and _has_hole(centres, bounds, lon):
        return np.column_stack(_ends(centres, bounds, lon))
    edges = axis_edges(file, name, centres, bounds, lon)
    return np.column_stack([edges[:-1], edges[1:]])


def from_centres(file: File, names: tuple[str, str], centres: LonLat) -> Outline:
    """The grid whose corners lie amid each four neighbouring centres."""
    lon, lat = centres
    if lon.ndim != 2 or min(lon.shape) < 2:
        raise file.error(
            f'"{names[0]}" and "{names[1]}" are a list of points with no corners, which does not '
            "say where the cells are. Use a file with cell bounds, such as the model's grid file. "
            'If they are stations, give the file the attribute featureType = "timeSeries".'
        )
    if (lon == lon[0]).all() and (lat == lat[:, :1]).all():
        return rectilinear(file, names, (lon[0], lat[:, 0]))

    points = known_points(lon, lat)
    x, y = corners_amid(points, surrounded(points))
    x[(_beside_holes(points)[:, None] | _beside_holes(points.swapaxes(0, 1))).ravel()] = np.nan
    return Outline(lon.shape, corners=(x, y), centres=centres, inferred=True)


def corners_amid(points: Floats, with_rim: Floats) -> LonLat:
    """Those of cells with these centres. `with_rim` has one more row or column on each side."""
    nodes = _amid(with_rim)
    x, y = map(quadrilaterals, to_degrees(nodes))

    # Beside a cut in the grid, or land whose centres were moved, the corners would be fiction.
    diagonals = nodes[1:, 1:] - nodes[:-1, :-1], nodes[1:, :-1] - nodes[:-1, 1:]
    across = np.maximum(*(np.linalg.norm(diagonal, axis=-1) for diagonal in diagonals))
    is_smooth = np.linalg.norm(_amid(nodes) - points, axis=-1) <= _LOPSIDED * across
    x[~is_smooth.ravel()] = np.nan
    return x, y


def known_points(lon: Floats, lat: Floats) -> Floats:
    """Centres as unit vectors, with NaN for those that are missing or blank."""
    known = on_sphere(lon, lat)
    for blank in (0, -1):  # what NEMO writes where no process runs
        if np.count_nonzero(blanked := (lon == blank) & (lat == blank)) > 2:
            known &= ~blanked
    return np.where(known[..., None], vectors(lon, lat), np.nan)


def _beside_holes(points: Floats) -> Bools:
    """For each row: are the rows before or after it left out?"""
    lines = points[:, :: points.shape[1] // _LINES + 1]
    holes = jumps_in(np.linalg.norm(np.diff(lines, axis=0), axis=-1)).mean(axis=1) > 0.5
    return np.asarray(np.append(holes, False) | np.append(False, holes))


def _amid(points: Floats) -> Floats:
    """The point in the middle of each four neighbours."""
    sums = (points[:-1, :-1] + points[:-1, 1:]) + (points[1:, :-1] + points[1:, 1:])
    return np.asarray(sums / np.linalg.norm(sums, axis=-1, keepdims=True))


def _is_monotonic(values: Floats) -> bool:
    steps = np.diff(values)
    return bool((steps > 0).all() or (steps < 0).all())


def _ends(centres: Floats, bounds: Floats, lon: bool) -> LonLat:
    """Where each cell starts and ends, in the direction of its axis."""
    if lon and centres.size > 1:
        bounds = bounds - 360 * np.round((bounds - centres[:, None]) / 360)
    elif lon and not bounds.min() <= centres[0] <= bounds.max():
        bounds = centres[0] + (bounds - centres[0] + 180) % 360 - 180
    start, end = np.sort(bounds, axis=1).T[:: 1 if centres[-1] >= centres[0] else -1]
    return start, end


def _join(file: File, name: str, centres: Floats, bounds: Floats, lon: bool) -> Floats:
    start, end = _ends(centres, bounds, lon)
    width = abs(end - start)
    apart = abs(start[1:] - end[:-1]) > _ROUNDING * np.minimum(width[1:], width[:-1])
    astray = abs(centres - (start + end) / 2) > width / 2 + SINGLE_PRECISION
    if apart.any() or astray.any():
        cell = apart.argmax() if apart.any() else astray.argmax()
        fault = "does not end where the next begins" if apart.any() else "is not round its centre"
        remedy = "Give bounds = false to put the edges half way between the centres."
        raise file.error(
            f'by the bounds of "{name}", cell {cell} ({start[cell]:g} to {end[cell]:g}) {fault}. '
            + ("Mend them." if jumps_in(abs(np.diff(centres))).any() else remedy)
        )
    return np.append(start, end[-1])


def _close_ring(edges: Floats) -> Floats:
    """Make edges that come round again, but for rounding, do so exactly."""
    turn = np.copysign(360, edges[-1] - edges[0])
    ring = int(abs(edges - edges[0] - turn).argmin())
    if ring:
        again, first = edges[ring:], edges[: edges.size - ring] + turn
        if abs(again - first).max() <= _ROUNDING * abs(np.diff(edges)).min():
            again[:] = first
    return edges
