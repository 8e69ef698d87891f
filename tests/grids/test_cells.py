import numpy as np
import pytest

from gridlink.grids import polygons
from gridlink.grids.cells import Cells
from gridlink.grids.cover import Lookup, touching
from gridlink.grids.grid import Grid
from tests.support.grids import shapes

GRIDS = [
    shapes.regular(9, -7),
    shapes.cube(3),
    shapes.cube(4),
    shapes.voronoi(40),
    shapes.folded(8),
]


def test_unit_vectors_are_as_precise_as_the_math_librarys():
    lon, lat = np.random.default_rng(0).uniform(-90, 90, (2, 10_000)) * [[8], [1]]
    exact = shapes.to_vectors(lon.astype(np.longdouble), lat.astype(np.longdouble))
    assert np.abs(polygons.vectors(lon, lat) - exact).max() < 3e-16


@pytest.mark.parametrize("grid", GRIDS)
def test_overlapping_parts_merge_back_into_the_whole(grid):
    whole = shapes.with_land(grid).cells()
    merged = Cells.merge([whole.take(slice(1, None, 2)), whole.take(whole.index % 4 != 3)])
    for name in ("index", "mask", "lon", "lat"):
        np.testing.assert_array_equal(getattr(merged, name), getattr(whole, name))


@pytest.mark.parametrize("grid", GRIDS)
@pytest.mark.parametrize("reach", [0, 25])
def test_a_cover_holds_every_point_within_reach(grid, reach):
    rng = np.random.default_rng(1)
    for index in range(grid.size):
        cell = grid.cells([index])
        points = rng.dirichlet(np.full(cell.corners().shape[1], 0.3), 200) @ cell.corners()[0]
        if grid.is_rectilinear:
            west, east, south, north = cell.boxes()[0]
            points = shapes.to_vectors(rng.uniform(west, east, 200), rng.uniform(south, north, 200))
        points /= np.linalg.norm(points, axis=1, keepdims=True)
        aside = np.cross(points, rng.normal(size=(200, 3)))
        aside *= np.tan(np.radians(reach)) / np.linalg.norm(aside, axis=1, keepdims=True)
        lon, lat = shapes.to_degrees(points + aside)
        cover = cell.cover(45, reach)
        assert cover[((lat + 90) // 4).clip(0, 44).astype(int), (lon // 4).astype(int)].all()
        assert not cover.all()


def test_scattered_cells_cover_only_their_own_bins():
    grid = shapes.regular(90)
    cover = grid.cells(grid.index[2::45, 2::45]).cover(9)
    assert cover.sum() == 8
    assert grid.cells().touching(cover).sum() == 8 * 12 * 12 - 4 * 12


def test_a_tripolar_grids_halo_and_fold_count_once():
    grid = shapes.folded(8)
    counted = grid.cells().counted()
    assert len(counted) == 8 * 16
    np.testing.assert_array_equal(counted.index, grid.index[:8, :16].ravel())


def test_every_repeat_in_a_large_grid_is_found():
    grid = shapes.rotated(200)
    noise = np.random.default_rng(0).uniform(-1e-6, 1e-6, grid.lon.shape)
    twice = Grid.polygons(np.vstack([grid.lon, grid.lon + 360 + noise]), np.vstack([grid.lat] * 2))
    np.testing.assert_array_equal(twice.cells().repeats(), twice.index >= grid.size)


def test_axes_turn_with_the_grids_angle():
    grid = Grid.rectilinear([-1, 1, 179], [-1, 1], angle=[0, 90])
    expected = [[[0, 1, 0], [0, 0, 1]], [[0, 0, 1], [1, 0, 0]]]
    np.testing.assert_allclose(grid.cells().axes(), expected, atol=1e-15)


@pytest.mark.parametrize("rows", [2, 9, 45, 360])
def test_a_lookup_finds_the_same_boxes_as_touching(rows):
    random = np.random.default_rng(rows)
    west, south = random.uniform(-400, 400, 2000), random.uniform(-90, 90, 2000)
    width, height = random.exponential(180 / rows, (2, 2000))
    boxes = np.stack([west, west + width, south, np.minimum(south + height, 90)], axis=1)
    lookup = Lookup(boxes, rows)
    for share in (0.05, 0.3):
        bins = random.random((rows, 2 * rows)) < share
        assert np.array_equal(lookup.touching(bins), touching(boxes, bins))
