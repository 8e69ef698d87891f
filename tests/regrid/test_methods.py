import itertools

import numpy as np
import pytest

from gridlink.grids.grid import Grid
from gridlink.regrid.nearest import closest
from gridlink.regrid.weights import reach, weights
from tests.support.grids import shapes

METHODS = ["conservative", "conservative2", "bilinear", "nearest", "distance(4)"]
WITH_GAUSSIAN = [*METHODS, "gaussian(5, 0.5)"]
SOURCES = {
    "regular": shapes.regular(24, 3),
    "wrapped": Grid.rectilinear(np.arange(-1, 38) * 10.0, np.linspace(90, -90, 20)),
    "tripolar": shapes.folded(24),
    "voronoi": shapes.voronoi(900),
}
TARGETS = {"regular": shapes.regular(20), "cube": shapes.cube(11)}
PAIRS = list(itertools.product(SOURCES, TARGETS))


def row_bytes(rows, at):
    """Everything that the value of one row depends on."""
    entries = slice(rows.starts[at], rows.starts[at + 1])
    parts = [rows.sources[entries], rows.weights[entries]]
    if slopes := rows.slopes:
        parts.append(rows.offsets[entries])
        for cell in np.searchsorted(slopes.cells, rows.sources[entries]):
            own = slice(slopes.starts[cell], slopes.starts[cell + 1])
            parts += [slopes.neighbours[own], slopes.gradient[own], slopes.corners[cell]]
    return [part.tobytes() for part in parts]


@pytest.mark.parametrize("method", METHODS[:4])
@pytest.mark.parametrize(("source", "target"), PAIRS)
def test_a_row_has_the_same_bits_in_any_subset(method, source, target):
    check_subsets(method, SOURCES[source], TARGETS[target])


@pytest.mark.parametrize("method", WITH_GAUSSIAN[-2:])
@pytest.mark.parametrize("source", [shapes.regular(60), shapes.folded(60), shapes.voronoi(5000)])
def test_so_has_a_row_of_neighbours_which_reaches_further(method, source):
    check_subsets(method, source, TARGETS["regular"])


def check_subsets(method, source, target):
    source, target = shapes.with_land(source), shapes.with_land(target, 1)
    whole = weights(method, source.cells(), target.cells())
    distance = reach(method, source.cells().diameter(), target.cells().diameter())
    rng, sizes = np.random.default_rng(0), []
    for own in [*np.array_split(np.arange(target.size), 30), *rng.choice(target.size, (20, 2))]:
        part = target.cells(own)
        near = source.cells(np.flatnonzero(source.cells().touching(part.cover(90, distance))))
        rows = weights(method, near, part)
        assert [row_bytes(rows, at) for at in range(len(part))] == [
            row_bytes(whole, i) for i in part.index
        ]
        sizes.append(len(near))
    assert np.median(sizes) < source.mask.sum() / 2


@pytest.mark.parametrize("method", WITH_GAUSSIAN)
@pytest.mark.parametrize(("source", "target"), PAIRS)
def test_every_method_misses_the_same_cells_and_makes_no_new_extremes(method, source, target):
    source, target = shapes.with_land(SOURCES[source]).cells(), TARGETS[target].cells()
    rows = weights(method, source, target)
    covered = weights("conservative", source, target).sums() > 0
    np.testing.assert_array_equal(rows.sums() > 0, covered)
    step = np.where(source.mask, source.points() @ [1, -2, 3] > 0.2, np.nan)
    values = shapes.integrate(rows, step)[covered] / rows.sums()[covered]
    assert -1e-14 < values.min() < values.max() < 1 + 1e-14


@pytest.mark.parametrize("method", WITH_GAUSSIAN)
@pytest.mark.parametrize(("source", "target"), PAIRS)
def test_empty_subsets_give_empty_rows(method, source, target):
    source, target = SOURCES[source], TARGETS[target]
    assert weights(method, source.cells([]), target.cells([4, 5])).starts.tolist() == [0, 0, 0]
    assert weights(method, source.cells([4]), target.cells([])).starts.tolist() == [0]


@pytest.mark.parametrize(("source", "target"), PAIRS)
def test_second_order_conserves_a_rough_field(source, target):
    source, target = shapes.with_land(SOURCES[source]), TARGETS[target]
    values = np.random.default_rng(0).random(source.size)
    received = shapes.integrate(weights("conservative2", source.cells(), target.cells()), values)
    first_order = shapes.integrate(weights("conservative", source.cells(), target.cells()), values)
    counted = source.cells().counted()
    assert np.abs(received - first_order).max() > 0.01
    assert received @ target.area.ravel() == pytest.approx(
        values[counted.index] @ counted.area(), rel=1e-13
    )


@pytest.mark.parametrize(("method", "order"), list(zip(METHODS, [1, 2, 2, 1, 1], strict=True)))
@pytest.mark.parametrize(
    ("source", "target"),
    [
        (lambda n: shapes.regular(2 * n), lambda n: shapes.regular(5 * n, 0.7)),
        (lambda n: shapes.regular(2 * n), lambda n: shapes.cube(3 * n)),
        (shapes.cube, lambda n: shapes.regular(5 * n)),
        (lambda n: shapes.voronoi(6 * n * n), lambda n: shapes.cube(3 * n)),
    ],
)
def test_errors_fall_at_each_methods_order(method, order, source, target):
    coarse, fine = (shapes.mean_error(method, source(n), target(n)) for n in (10, 20))
    assert np.log2(coarse / fine) > order - 0.15


def test_bilinear_is_exact_for_a_bilinear_field():
    source = Grid.rectilinear([340, 350, 365, 370, 390], [50, 40, 35, 10])
    target = Grid.rectilinear(np.linspace(-15, 20, 9), np.linspace(23, 45, 7))
    (lon, lat), (x, y) = source.cells().centres(), target.cells().centres()
    found = shapes.integrate(
        weights("bilinear", source.cells(), target.cells()), (lon - 360) * lat + lat
    )
    np.testing.assert_allclose(found, x * y + y, rtol=1e-13)


@pytest.mark.parametrize(
    "source", [shapes.regular(40), shapes.folded(40), shapes.rotated(40, (3, 0))]
)
def test_bilinear_carries_on_over_poles_and_folds(source):
    cap = Grid.rectilinear(np.linspace(0, 360, 50), np.linspace(80, 90, 40)).cells()
    found = shapes.integrate(
        weights("bilinear", source.cells(), cap), source.cells().points() @ [1, 1, 0]
    )
    assert np.abs(found - cap.points() @ [1, 1, 0]).max() < 2e-3


@pytest.mark.parametrize("method", ["bilinear", "nearest"])
@pytest.mark.parametrize("grid", [shapes.regular(7), shapes.cube(4), shapes.voronoi(80)])
def test_interpolating_to_the_same_grid_copies(method, grid):
    rows = weights(method, grid.cells(), grid.cells())
    assert rows.sources.tolist() == list(range(grid.size)) and (rows.weights == 1).all()


def test_the_closest_cell_is_found_however_far_it_is():
    among, cells = shapes.with_land(SOURCES["voronoi"]).cells(), TARGETS["cube"].cells()
    cosines = np.where(among.mask, cells.points() @ among.points().T, -2)
    index, degrees = closest(cells, among)
    np.testing.assert_array_equal(index, cosines.argmax(axis=1))
    np.testing.assert_allclose(np.cos(np.radians(degrees)), cosines.max(axis=1))


def test_a_tie_for_the_closest_cell_goes_to_the_lowest_index():
    pole = Grid.polygons([[0, 120, 240]], [[89, 89, 89]]).cells()
    assert closest(pole, shapes.regular(18).cells())[0].tolist() == [17 * 36]
    assert closest(pole, shapes.regular(18).cells([]))[0].tolist() == [-1]
