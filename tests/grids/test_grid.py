import tracemalloc

import numpy as np
import pytest

from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from tests.support.grids import shapes

A, B, C, D = (0, 0), (10, 0), (10, 10), (0, 10)


def polygons(*cells, **options):
    corners = np.array(cells, float)
    return Grid.polygons(corners[..., 0], corners[..., 1], **options)


@pytest.mark.parametrize(
    "grid",
    [shapes.regular(1), shapes.regular(90), shapes.cube(1), shapes.voronoi(99), shapes.jigsaw(4)],
)
def test_a_global_grids_areas_add_up_to_the_sphere(grid):
    assert grid.area.shape == grid.mask.shape == grid.index.shape == grid.shape
    assert grid.area.sum() == pytest.approx(4 * np.pi, rel=1e-14)


def test_a_thin_polar_cap_keeps_its_precision():
    cap = Grid.rectilinear([0, 360], [90 - 2**-20, 90])
    assert cap.area[0, 0] == pytest.approx(np.pi * np.radians(2**-20) ** 2, rel=1e-14, abs=0)


def test_a_rank_pays_only_for_its_own_block_of_a_huge_grid():
    tracemalloc.start()
    grid = Grid.rectilinear(np.linspace(0, 360, 3601), np.linspace(-90, 90, 2701))
    block = grid.index[100:130, 200:240]
    assert grid.digest and grid.mask[100:130, 200:240].all() and len(grid.cells(block)) == 1200
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 1 << 20


@pytest.mark.parametrize(
    "use",
    [
        lambda index: index[3:90:7, ::-1],
        lambda index: index[5, -1],
        lambda index: index[[1, 2], [3, 4]],
        lambda index: index[..., None][2],
        lambda index: index[index % 7 == 3],
        lambda index: index.ravel()[3::11],
        lambda index: index.T.astype(np.int32),
        lambda index: np.array_split(index, 3, axis=1)[1],
        lambda index: np.roll(index, 1) + index,
        lambda index: (len(index), index.size, index.ndim, index.max(), next(iter(index))[1]),
    ],
)
def test_a_large_grids_index_acts_as_an_array(use):
    expected = use(np.arange(400 * 800).reshape(400, 800))
    np.testing.assert_array_equal(use(shapes.regular(400).index), expected, strict=True)


def test_the_digest_follows_the_content():
    mask = np.arange(32) != 5
    digests = [
        g.digest for g in (shapes.regular(4, 1), shapes.regular(4, 10), shapes.regular(4, 1, mask))
    ]
    assert len(set(digests)) == 3
    assert shapes.regular(4, 1, np.ones(32)).digest == digests[0]
    assert shapes.regular(4, 1, np.asfortranarray(mask.reshape(4, 8))).digest == digests[2]


def test_the_caller_may_reuse_its_arrays():
    lon, mask = np.array([0.0, 1, 2]), np.array([True, False])
    grid = Grid.rectilinear(lon, [0, 1], mask)
    lon[:], mask[:] = 9, True
    assert grid.lon.tolist() == [0, 1, 2] and grid.mask.tolist() == [[True, False]]


def test_longitudes_may_jump_at_the_meridian():
    assert Grid.rectilinear([350, 355, 0, 5], [0, 1]).lon.tolist() == [350, 355, 360, 365]


@pytest.mark.parametrize(
    ("lon", "lat", "options", "cause"),
    [
        ([0, 10, 5], [0, 1], {}, r"rise or fall throughout, but \[1\] is 10"),
        ([0, 10, 10], [0, 1], {}, "rise or fall"),
        ([0, 1], [0, 180], {}, "past a pole"),
        ([0, np.nan], [0, 1], {}, r"lon_edges\[1\] is nan"),
        ([[0, 1], [0, 1]], [0, 1], {}, "use Grid.polygons"),
        (["east", "west"], [0, 1], {}, "must be an array of numbers"),
        ([0, 5e5], [0, 1], {}, "must be in degrees"),
        ([0, 1, 2], [0, 1], {"mask": [[1], [1]]}, "Transpose"),
        ([0, 1, 2], [0, 1], {"mask": [1, np.nan]}, "no NaN"),
        ([0, 1], [0, 1], {"model_area": [1e10]}, "in steradians"),
        ([0, 1], [0, 1], {"centres": ([3], [0.5])}, "between the edges"),
    ],
)
def test_a_bad_rectilinear_grid_is_refused_with_its_cause(lon, lat, options, cause):
    with pytest.raises(ConfigError, match=cause):
        Grid.rectilinear(lon, lat, **options)


@pytest.mark.parametrize(
    ("corners", "cause"),
    [
        ([A, B, C, B], "has no area"),
        ([A, B, D, (12, 9)], "edges that cross"),
        ([A, B, (np.nan, np.nan), D], "not a place"),
        ([A, B, C, (1e20, 1e20)], "not a place"),
        ([A, B, C, (np.inf, 0)], "not a place"),
        ([A, (120, 0), (240, 0), A], "hemisphere"),
    ],
)
def test_a_bad_cell_is_an_error_unless_it_is_masked(corners, cause):
    with pytest.raises(ConfigError, match=rf"cell 1 .*corners \(0, 0\), .*{cause}.*mask the cell"):
        polygons([A, B, C, D], corners)
    cells = polygons([A, B, C, D], corners, mask=[True, False]).cells()
    assert np.isfinite(cells.area()).all() and np.isfinite(cells.axes()).all()
    assert cells.touching(cells.cover(8)).tolist() == [True, False]


def test_a_triangle_is_the_same_however_it_is_padded_or_wound():
    grid = polygons(
        [A, B, C, C], [A, B, C, A], [A, A, B, C], [A, C, B, B], [A, B, C, (np.nan,) * 2]
    )
    assert grid.area[0] > 0 and (grid.area == grid.area[0]).all()
    assert grid.cells().repeats().tolist() == [False, True, True, True, True]


def test_a_rank_may_give_only_its_own_corners():
    whole = shapes.with_land(shapes.cube(4))
    own = np.array([[70, 3], [41, 12]])
    part = Grid.polygons(whole.lon[own], whole.lat[own], whole.mask[own], cells=own, shape=96)
    other = Grid.polygons(whole.lon[:0], whole.lat[:0], cells=[], shape=96)
    assert part.size == 96 and part.digest == other.digest
    for name in ("index", "mask", "lon", "lat"):
        np.testing.assert_array_equal(
            getattr(part.cells(own), name), getattr(whole.cells(own), name)
        )
    np.testing.assert_array_equal(part.area[own], whole.area[own])
    with pytest.raises(ConfigError, match="cell 4 is not among"):
        part.cells([3, 4])
