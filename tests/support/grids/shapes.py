"""Grids, fields and a plain reference for applying weights, for the tests and benchmarks."""

from pathlib import Path

import netCDF4
import numpy as np
from scipy.spatial import SphericalVoronoi
from scipy.spatial.transform import Rotation

from gridlink.grids.grid import Grid
from gridlink.regrid.rows import collect
from gridlink.regrid.weights import weights

REAL_GRIDS = Path(__file__).resolve().parents[4] / "shared" / "grids"
"""Published grid files, which are not ours to distribute. Tests skip if they are absent."""


def to_vectors(lon, lat):
    lon, lat = np.broadcast_arrays(np.radians(lon), np.radians(lat))
    return np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], axis=-1)


def to_degrees(vectors):
    x, y, z = np.moveaxis(vectors, -1, 0)
    return np.degrees(np.arctan2(y, x)), np.degrees(np.arctan2(z, np.hypot(x, y)))


def quads(nodes):
    """(rows, columns, 4, ...) corners from (rows + 1, columns + 1, ...) nodes."""
    return np.stack([nodes[:-1, :-1], nodes[:-1, 1:], nodes[1:, 1:], nodes[1:, :-1]], axis=2)


def regular(rows, west=0.0, mask=None):
    return Grid.rectilinear(
        west + np.linspace(0, 360, 2 * rows + 1), np.linspace(-90, 90, rows + 1), mask
    )


def rotated(rows, angles=(30, 40), mask=None):
    """A regular grid's corners, tilted and spun."""
    nodes = to_vectors(np.linspace(0, 360, 2 * rows + 1), np.linspace(-90, 90, rows + 1)[:, None])
    lon, lat = to_degrees(nodes @ Rotation.from_euler("yz", angles, degrees=True).as_matrix().T)
    return Grid.polygons(quads(lon), quads(lat), mask)


def cube(n, mask=None):
    """With n odd the poles are inside cells, and with n even at corners. Half run clockwise."""
    line = np.tan(np.linspace(-np.pi / 4, np.pi / 4, n + 1))
    face = quads(np.stack(np.broadcast_arrays(1.0, line, line[:, None]), axis=-1))
    faces = [np.roll(face, axis, axis=-1) * side for axis in range(3) for side in (1, -1)]
    return Grid.polygons(*to_degrees(np.reshape(faces, (-1, 4, 3))), mask)


def voronoi(count, seed=0):
    """Irregular cells with 3 to 10 or so corners, padded with NaN."""
    points = np.random.default_rng(seed).normal(size=(count, 3))
    diagram = SphericalVoronoi(points / np.linalg.norm(points, axis=1, keepdims=True))
    diagram.sort_vertices_of_regions()
    corners = np.full((count, max(map(len, diagram.regions)), 3), np.nan)
    for cell, region in enumerate(diagram.regions):
        corners[cell, : len(region)] = diagram.vertices[region]
    return Grid.polygons(*to_degrees(corners))


def jigsaw(n, seed=0):
    """A cubed sphere with its edges bent at their middles, so that nearly every cell is concave."""
    grid = cube(n)
    corners = to_vectors(grid.lon, grid.lat)
    middles = (corners + np.roll(corners, -1, axis=1)) / 2
    middles += np.sin(middles @ np.random.default_rng(seed).normal(size=(3, 3)) * 9 * n) / (7 * n)
    return Grid.polygons(*to_degrees(np.stack([corners, middles], axis=2).reshape(-1, 8, 3)))


def folded(rows):
    """As NEMO stores a tripolar grid: two halo columns, and a last row that repeats the one below
    it backwards, all unmasked. The row below that meets itself along the fold."""
    turn = np.linspace(0, 2 * np.pi, 2 * rows + 1)
    radius = np.geomspace(12, 1, rows + 1)[:, None] * np.exp(1j * turn)
    plane = (radius + 1 / radius) / 6  # ellipses closing on a slit, seen from the South Pole
    nodes = np.degrees(np.angle(plane)), 90 - 2 * np.degrees(np.arctan(np.abs(plane)))
    cells = (np.concatenate([c, c[-1:, ::-1, ::-1]]) for c in map(quads, nodes))
    return Grid.polygons(*(np.concatenate([c[:, -1:], c, c[:, :1]], axis=1) for c in cells))


def with_land(grid, seed=0):
    """The same grid with a continent and scattered islands masked."""
    mask = grid.cells().points() @ [0.6, 0.5, 0.3] < 0.55
    mask &= np.random.default_rng(seed).random(grid.size) > 0.1
    if grid.is_rectilinear:
        return Grid.rectilinear(grid.lon, grid.lat, mask)
    return Grid.polygons(grid.lon, grid.lat, mask, shape=grid.shape)


def smooth(points):
    x, y, z = np.moveaxis(points, -1, 0)
    return 2 + x * y + np.sin(2 * z + x)


def cell_means(field, grid):
    """Means by quadrature that shares nothing with the code under test."""
    nodes, shares = np.polynomial.legendre.leggauss(5)
    nodes, shares = (nodes + 1) / 2, shares / 2
    if grid.is_rectilinear:
        lon, lat = (e[:-1, None] + np.diff(e)[:, None] * nodes for e in (grid.lon, grid.lat))
        size = np.cos(np.radians(lat)) * shares
        values = field(to_vectors(lon[None, None], lat[..., None, None])) @ shares
        return ((values * size[..., None]).sum(axis=1) / size.sum(axis=1)[:, None]).ravel()
    corners = to_vectors(grid.lon, grid.lat)
    a, b, c = corners[:, :1], corners[:, 1:-1], corners[:, 2:]
    volume, total, area = (a * np.cross(b, c)).sum(axis=-1), 0, 0
    for u, u_share in zip(nodes, shares, strict=True):
        for v, v_share in zip(nodes, shares, strict=True):
            flat = a + u * (b - a) + u * v * (c - b)
            length = np.linalg.norm(flat, axis=-1)
            size = u_share * v_share * u * volume / length**3
            total, area = total + size * field(flat / length[..., None]), area + size
    return total.sum(axis=1) / area.sum(axis=1)


def integrate(rows, values):
    """Σ weight * value for each row, with second order's limited slopes if it has them."""
    entries = values[rows.sources]
    if rows.slopes is not None:
        slopes = rows.slopes
        cell = np.repeat(np.arange(len(slopes.cells)), np.diff(slopes.starts))
        rise = values[slopes.neighbours] - values[slopes.cells][cell]
        slope, (low, high) = np.zeros((len(slopes.cells), 2)), np.zeros((2, len(slopes.cells)))
        np.add.at(slope, cell, slopes.gradient * rise[:, None])
        np.minimum.at(low, cell, rise)
        np.maximum.at(high, cell, rise)
        at_corners = (slopes.corners * slope[:, None]).sum(axis=-1)
        with np.errstate(all="ignore"):
            room = np.fmin(high / at_corners.max(axis=1), low / at_corners.min(axis=1))
        slope *= np.fmin(np.abs(room), 1)[:, None]
        own = slope[np.searchsorted(slopes.cells, rows.sources)]
        entries = entries + (own * rows.offsets).sum(axis=1)
    return np.bincount(rows.targets(), rows.weights * entries, len(rows))


def delivered(rows, source, target):
    """The area of each source cell that reaches the target."""
    return np.bincount(
        rows.sources, rows.weights * target.area.ravel()[rows.targets()], source.size
    )


def save(grid, path):
    """As CF with bounds if it is rectilinear, or else as SCRIP."""
    cells = grid.cells()
    with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.set_fill_off()
        pending = []

        def put(name, values, *axes, **attributes):
            for axis, length in zip(axes, np.shape(values), strict=True):
                if axis not in file.dimensions:
                    file.createDimension(axis, length)
            kind = "f8" if np.asarray(values).dtype.kind == "f" else "i4"
            pending.append((file.createVariable(name, kind, axes), values))
            pending[-1][0].setncatts(attributes)

        if grid.is_rectilinear:
            for name, edges, units in (("lon", grid.lon, "east"), ("lat", grid.lat, "north")):
                bounds = np.stack([edges[:-1], edges[1:]], axis=1)
                put(name, bounds.mean(axis=1), name, units=f"degrees_{units}", bounds=f"{name}_b")
                put(f"{name}_b", bounds, name, "ends")
            put("one", np.where(grid.mask, 1.0, -1.0), "lat", "lon", missing_value=-1.0)
        else:
            put("grid_dims", grid.shape[::-1], "grid_rank")
            put("grid_imask", cells.mask, "grid_size")
            pairs = zip(("lon", "lat"), cells.centres(), (cells.lon, cells.lat), strict=True)
            for name, centres, corners in pairs:
                put(f"grid_center_{name}", centres, "grid_size", units="degrees")
                put(f"grid_corner_{name}", corners, "grid_size", "grid_corners", units="degrees")
        for variable, values in pending:
            variable[:] = values
    return path


def real_grids():
    """The name and options of each real grid that is at hand.

    The SCRIP map lacks corners for some of its source cells. The OASIS set has that grid in full.
    """
    several = {
        "oasis_torc": ("torc", "lmdz"),
        "weights_tempest": ("source", "target"),
        "weights_scrip": ("target",),
    }
    return [
        (path.name, {"grid": grid} if grid else {})
        for path in sorted(REAL_GRIDS.glob("*_*"))
        for grid in several.get("_".join(path.name.split("_")[:2]), [""])
    ]


def greatest_difference(ours, theirs):
    """Between the weights of any pair of cells, which may be in only one of the two."""
    both = collect(
        len(ours),
        np.concatenate([ours.targets(), theirs.targets()]),
        np.concatenate([ours.sources, theirs.sources]),
        np.concatenate([ours.weights, -theirs.weights]),
    )
    return np.abs(both.weights).max()


def mean_error(method, source, target):
    """The mean absolute error: of cell means, or for interpolation of values at the centres."""

    def sample(grid):
        if "conservative" in method:
            return cell_means(smooth, grid)
        return smooth(grid.cells().points())

    found = integrate(weights(method, source.cells(), target.cells()), sample(source))
    return np.average(np.abs(found - sample(target)), weights=target.area.ravel())
