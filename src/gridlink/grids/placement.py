"""Whether values lie on the cells that they are given for, by their own coordinates."""

import numpy as np

from gridlink.grids import edges
from gridlink.grids.arrays import Bools, Floats, Ints
from gridlink.grids.cells import Cells
from gridlink.grids.polygons import vectors

_ROUNDING = 3e-5
"""Degrees: that of a longitude in 32 bits."""
_OUTSIDE = 0.6
"""In widths of a cell from its centre. No value may be further."""
_STAGGERED = 0.25
"""Some may be further, as on a stretched grid. If most are, they are on faces or corners."""
_WIDEST_HALO = 10
"""A model may number its columns from this far below 0."""
_OWN_AXES = {
    **dict.fromkeys(("rlon", "grid_longitude", "projection_x_coordinate"), "x"),
    **dict.fromkeys(("rlat", "grid_latitude", "projection_y_coordinate"), "y"),
}


def misplacement(cells: Cells, places: Ints, lon: Floats, lat: Floats) -> str:
    """Says where a value is, and where its cell; empty if all are in place.

    There is one place in `cells` and one point for each value. Masked cells do not count.
    """
    counted = cells.mask[places] & np.isfinite(lon + lat)
    places, lon, lat = places[counted], lon[counted], lat[counted]
    x, y = (centres[places] for centres in cells.centres())
    measure = _offsets_in_boxes if cells.rectilinear else _offsets_in_polygons
    offset = measure(cells, places, (lon, lat), (x, y))
    offset[(abs(lat) > 90 - _ROUNDING) & (offset < _OUTSIDE)] = 0  # Half cells round a pole.
    # Models leave 0 or -1 in both coordinates of the blocks that no rank computed.
    blank = (offset > _OUTSIDE) & (lon == lat) & np.isin(lon, (0, -1))
    if blank.sum() > 1:
        offset[blank] = 0
    if offset.max(initial=0) <= _OUTSIDE and 2 * (offset > _STAGGERED).sum() <= len(offset):
        return ""
    n = offset.argmax()
    return (
        f"its value for cell {cells.index[places[n]]} is at {lon[n]:g}°E {lat[n]:g}°N, "
        f"but that cell is at {x[n]:g}°E {y[n]:g}°N"
    )


def _offsets_in_boxes(
    cells: Cells, places: Ints, points: tuple[Floats, Floats], centres: tuple[Floats, Floats]
) -> Floats:
    row, column = np.divmod(cells.index[places], cells.shape[-1])
    (west, east), (south, north) = edges.intervals(cells.lon), edges.intervals(cells.lat)
    width, height = (east - west)[column], (north - south)[row]
    across = np.where(width < 360, abs((points[0] - centres[0] + 180) % 360 - 180), 0)
    up = abs(points[1] - centres[1])
    return np.asarray(np.maximum((across - _ROUNDING) / width, (up - _ROUNDING) / height))


def _offsets_in_polygons(
    cells: Cells, places: Ints, points: tuple[Floats, Floats], centres: tuple[Floats, Floats]
) -> Floats:
    """Cells may be long and thin, so each is measured in the direction of its point."""
    shift = vectors(*points) - vectors(*centres)
    length = np.linalg.norm(shift, axis=-1)
    far = length > np.radians(_ROUNDING)
    corners = vectors(cells.lon[places[far]], cells.lat[places[far]])
    along = np.vecdot(corners, (shift[far] / length[far, None])[:, None])
    offset = np.zeros(len(places))
    offset[far] = length[far] / np.maximum(np.ptp(along, axis=1), 1e-12)
    return offset


def axis_of(name: str, standard_name: str) -> str:
    """Gives "x" or "y" for an axis of a rotated or projected grid, and nothing for any other."""
    return _OWN_AXES.get(standard_name) or _OWN_AXES.get(name, "")


def is_elsewhere(cells: Cells, places: Ints, role: str, values: Floats) -> bool:
    """Whether an "x" or "y" with no units has a rectilinear grid's centres, reversed or shifted.

    There is one value for each place. Those that may just number the rows or columns can begin
    anywhere, so of their shifts only half a turn counts.
    """
    line = cells.centre_lines()[role == "y"]
    at, first = np.unique(cells.rows_and_columns()[role == "x"][places], return_index=True)
    theirs = values.ravel()[first].astype(np.float64)
    if not (abs(theirs) <= edges.MOST_DEGREES).all():
        return False
    steps = np.diff(theirs)
    counts = not steps.size or ((steps == 1) | (steps == np.diff(at))).any()
    counts = counts and ((theirs % 1 == 0) & (theirs > -_WIDEST_HALO)).all()

    def same(one: Floats, other: Floats) -> Bools:
        return abs((one - other + 180) % 360 - 180) <= edges.SINGLE_PRECISION

    ours = line[at]
    if same(theirs, ours).all():
        return False
    if same(theirs, ours + (180 if counts else theirs[0] - ours[0])).all():
        return all(same(value, line).any() for value in theirs)
    return bool(same(theirs, line[::-1][at]).all())


def is_mirrored(cells: Cells, places: Ints, x: Floats, y: Floats) -> bool:
    """Whether rotated or projected coordinates turn the other way than the cells do.

    That shows one axis to be reversed, though the pole or the projection is not known. All three
    arrays are shaped (rows, columns).
    """

    def sides(values: Floats) -> tuple[Floats, Floats]:
        return values[:-1, 1:] - values[:-1, :-1], values[1:, :-1] - values[:-1, :-1]

    points, exists = cells.points()[places], cells.mask[places]
    ours = np.vecdot(np.cross(*sides(points)), points[:-1, :-1])
    (x_across, x_up), (y_across, y_up) = sides(x), sides(y)
    agreement = np.sign(ours * (x_across * y_up - x_up * y_across))
    return bool(agreement[exists[:-1, :-1] & exists[:-1, 1:] & exists[1:, :-1]].sum() < 0)
