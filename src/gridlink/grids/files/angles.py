"""The direction of a grid's x axis, for models whose vectors follow the grid."""

import numpy as np

from gridlink.grids import portable
from gridlink.grids.arrays import Bools, Floats, dot, unit
from gridlink.grids.cells import Cells
from gridlink.grids.files.corners import known_points
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import Outline
from gridlink.grids.files.units import spelling
from gridlink.grids.files.values import on_cells
from gridlink.grids.polygons import vectors
from gridlink.grids.readings import replaceable

_MIRRORED = (
    "angle = true, but this grid's j axis is clockwise from its i axis, as where j runs south, so "
    "it is unclear which way the second component points. Reverse the rows, in the file and the "
    "model; or exchange east and north components, with no angle."
)


def read_angle(file: File, options: Options, outline: Outline) -> Floats | None:
    """Degrees anticlockwise from east, from a variable or along the rows; None for east itself."""
    if isinstance(options.angle, str):
        return _stated(file, options.angle, outline)
    if not options.angle:
        return None
    if outline.edges is None:
        return _measured(file, outline)
    westward, southward = (len(edges) > 2 and edges[0] > edges[-1] for edges in outline.edges)
    if westward != southward and outline.shape[0] > 1:
        raise file.error(_MIRRORED)
    return np.full(outline.shape, 180.0) if westward else None


@replaceable
def follows_the_data() -> bool:
    """Whether a stand-in's angle heeds all that its files say of their vectors."""
    return True


def _stated(file: File, name: str, outline: Outline) -> Floats:
    units = spelling(file, name)[:3]
    if units not in ("deg", "rad"):
        raise file.error(f'the units of "{name}" must be degrees or radians.')
    values = on_cells(file, name, outline, same_file=True)
    values = np.degrees(values) if units == "rad" else values
    if name not in outline.at_corners:
        return values
    return portable.amid_angles(np.pad(values, (1, 0), "edge"))


def _measured(file: File, outline: Outline) -> Floats:
    """Through the centres on either side; or, where those are not neighbours, by the corners."""
    shape, cells = outline.shape, outline.cells()
    if len(shape) < 2 or shape[-1] < 3:
        raise file.error('angle = true needs rows of three cells or more. Give angle = "NAME".')
    has_centres = cells.lon_centres is not None
    centres = cells.centres() if has_centres else portable.degrees(portable.moments(cells))
    lon, lat = (values.reshape(shape) for values in centres)
    points, exists = middles(cells, vectors(*centres)).reshape(*shape, 3), cells.mask.reshape(shape)
    is_placed = exists | _is_placed(cells, known_points(lon, lat).reshape(-1, 3)).reshape(shape)
    radius = np.where(is_placed, np.radians(cells.diameters()).reshape(shape) / 2, np.nan)

    along = np.gradient(points, axis=-2, edge_order=2)
    links, steps = _links(points, radius)
    is_clear = np.pad(
        links[..., 1:] & links[..., :-1], [(0, 0)] * (lon.ndim - 1) + [(1, 1)], "edge"
    )
    if (unclear := exists & ~is_clear).any():
        if cells.lon.shape[1] != 4 or not steps.any():
            raise file.error(
                f"angle = true cannot find the direction of the row at cell {unclear.argmax()}, "
                'which lacks neighbours in it. Give angle = "NAME".'
            )
        along[unclear] = _by_corners(cells, steps.reshape(-1, 3), unclear.ravel())

    up = _links(points.swapaxes(-2, -3), radius.swapaxes(-1, -2))[1].swapaxes(-2, -3)
    handedness = np.sign(dot(np.cross(along, up), points))
    if (np.where(exists, handedness, 0).sum(axis=(-1, -2)) < 0).any():
        raise file.error(_MIRRORED)
    return portable.from_east(along, lon, lat)


@replaceable
def middles(cells: Cells, points: Floats) -> Floats:
    """Given the centres. That of a cell round a pole may be a mean of degrees, and be anywhere."""
    west, east, *_ = cells.boxes().T
    polar = np.flatnonzero(east - west >= 360)
    centroids = unit(portable.moments(cells.take(polar)))
    apart = np.linalg.norm(points[polar] - centroids, axis=-1)
    is_off = apart > np.radians(cells.diameters()[polar]) / 100
    points[polar[is_off]] = centroids[is_off]
    return points


def _is_placed(cells: Cells, points: Floats) -> Bools:
    """Models leave anything in the coordinates of masked cells."""
    apart = np.linalg.norm(points - unit(cells.moments()), axis=-1)
    return np.asarray(apart < np.radians(cells.diameters()) / 4)


def _links(points: Floats, radius: Floats) -> tuple[Bools, Floats]:
    """Whether each cell touches the next in its row, and the sum of each cell's steps that do."""
    steps = np.diff(points, axis=-2)
    links = np.linalg.norm(steps, axis=-1) < 1.2 * (radius[..., 1:] + radius[..., :-1])
    steps[~links] = 0
    sums = np.zeros_like(points)
    sums[..., 1:, :] += steps
    sums[..., :-1, :] += steps
    return links, sums


def _by_corners(cells: Cells, steps: Floats, chosen: Bools) -> Floats:
    """From the middle of one edge to that of the opposite one, most nearly along the cell's steps.

    A cell with no neighbour in its row is taken to list its corners as most others do.
    """

    def crossings(among: Bools) -> tuple[Floats, Floats]:
        corners = cells.take(among).corners()
        middles = corners + np.roll(corners, 1, axis=1)
        ways = unit(np.roll(middles, 2, axis=1) - middles)
        return ways, dot(ways, steps[among, None])

    has_steps = dot(steps, steps) > 0
    usual = np.bincount(crossings(has_steps)[1].argmax(axis=1)).argmax()
    ways, fits = crossings(chosen)
    best = np.where(has_steps[chosen], fits.argmax(axis=1), usual)
    return np.asarray(ways[np.arange(len(ways)), best])
