import itertools

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gridlink.grids.batches import on_cores
from gridlink.grids.grid import Grid
from gridlink.regrid.weights import weights
from tests.support.grids import shapes

GLOBAL = {
    "regular": shapes.regular(18),
    "backwards": Grid.rectilinear(np.linspace(77.7, -282.3, 14), [90, 88, 31, 0, -0.5, -70, -90]),
    "one cell": Grid.rectilinear([-30, 330], [-90, 90]),
    "cube faces": shapes.cube(1),
    "poles in cells": shapes.cube(5),
    "poles at corners": shapes.cube(6),
    "poles on edges": shapes.rotated(9, (90, 0)),
    "great-circle regular": shapes.rotated(18, (0, 0)),
    "voronoi": shapes.voronoi(150),
    "concave": shapes.jigsaw(5),
}


def conservative(source, target):
    return weights("conservative", source.cells(), target.cells())


def assert_conserves(source, target, tolerance=1e-13):
    rows = conservative(source, target)
    np.testing.assert_allclose(rows.sums(), 1, rtol=tolerance)
    np.testing.assert_allclose(
        shapes.delivered(rows, source, target), source.area.ravel(), rtol=tolerance
    )
    return rows


@pytest.mark.parametrize(("source", "target"), list(itertools.permutations(GLOBAL, 2)))
def test_global_grids_share_out_every_cell_exactly(source, target):
    assert assert_conserves(GLOBAL[source], GLOBAL[target]).weights.min() > 1e-11


@pytest.mark.parametrize("name", GLOBAL)
def test_equal_grids_copy_exactly(name):
    rows = conservative(GLOBAL[name], GLOBAL[name])
    assert rows.sources.tolist() == list(range(GLOBAL[name].size))
    assert (rows.weights == 1).all()


def edges(low, high):
    cuts = st.one_of(st.integers(1, 35).map(lambda n: n / 36), st.floats(0.001, 0.999))
    return (
        st.lists(cuts, max_size=8, unique_by=lambda cut: round(cut, 3))
        .map(
            lambda inner: (
                low
                + (high - low) * np.array([0, *sorted(round(c * 3600) / 3600 for c in inner), 1])
            )
        )
        .map(np.unique)
    )


@st.composite
def global_grids(draw):
    angle = st.one_of(
        st.integers(-8, 8).map(lambda n: 45.0 * n), st.integers(-3600, 3600).map(lambda n: n / 10)
    )
    if draw(st.booleans()):
        return shapes.rotated(draw(st.integers(3, 8)), (draw(angle), draw(angle)))
    lon, lat = draw(angle) + draw(edges(0, 360)), draw(edges(-90, 90))
    return Grid.rectilinear(
        lon[:: draw(st.sampled_from([1, -1]))], lat[:: draw(st.sampled_from([1, -1]))]
    )


@settings(max_examples=300, deadline=None, derandomize=True)
@given(global_grids(), global_grids())
def test_random_grids_conserve_even_where_their_edges_touch(source, target):
    assert_conserves(source, target, 1e-10)


@pytest.mark.parametrize(
    ("rotated", "lon", "lat"),
    [
        ((4, (0.2, 0)), [90, 100, 450], 89.80000000000001),
        ((4, (-360.2, 135)), [225, 584.5, 585], 89.80000000000001),
        ((8, (0.2, 90)), [-315, -314.6, 45], -89.8),
    ],
)
def test_a_tiny_polar_cell_whose_parallel_is_grazed_loses_only_round_off(rotated, lon, lat):
    """That is over 1e-10 of such a cell, so the bound is in steradians."""
    target = Grid.rectilinear(lon, [-90, lat, 90])
    rows = conservative(shapes.rotated(*rotated), target)
    tiniest = target.area.argmin()
    assert abs(rows.sums()[tiniest] - 1) * target.area.min() < 1e-15
    np.testing.assert_allclose(np.delete(rows.sums(), tiniest), 1, rtol=1e-10)


def test_circles_of_latitude_are_not_taken_for_great_circles():
    octant = Grid.polygons([[0, 90, 0]], [[0, 0, 90]])
    rows = conservative(Grid.rectilinear([0, 90], [0, 30, 90]), octant)
    np.testing.assert_allclose(rows.weights, [0.5, 0.5], rtol=1e-15)


@pytest.mark.parametrize("source", ["regular", "concave"])
def test_overlaps_with_a_concave_cell_match_a_count_of_points(source):
    dart = Grid.polygons([[160, 200, 160, 178]], [[50, 65, 80, 66]])
    halves = Grid.polygons([[160, 200, 178], [200, 160, 178]], [[50, 65, 66], [65, 80, 66]])
    fine = Grid.rectilinear(np.linspace(155, 205, 701), np.linspace(45, 85, 701))
    points, inside = fine.cells().points(), False
    for corners in halves.cells().corners():
        inside |= (points @ np.cross(corners, np.roll(corners, -1, 0)).T > 0).all(axis=1)
    values = np.random.default_rng(0).random(GLOBAL[source].size)
    painted = shapes.integrate(conservative(GLOBAL[source], fine), values)
    expected = np.average(painted[inside], weights=fine.area.ravel()[inside])
    assert shapes.integrate(conservative(GLOBAL[source], dart), values) == pytest.approx(
        expected, abs=1e-3
    )


def test_a_cell_outside_the_source_has_no_weights():
    rows = conservative(
        Grid.rectilinear([0, 10], [0, 10]), Grid.rectilinear([0, 10, 20, 30], [0, 10])
    )
    assert rows.starts.tolist() == [0, 1, 1, 1] and rows.weights.tolist() == [1]


def test_masked_land_leaves_half_a_cell_covered():
    rows = conservative(
        Grid.rectilinear([0, 5, 10], [0, 10], [1, 0]), Grid.rectilinear([0, 10], [0, 10])
    )
    assert rows.sources.tolist() == [0] and rows.weights.tolist() == [0.5]


def ring(kind, mask=None):
    lon = np.arange(38) * 10.0
    if kind == "rectilinear":
        return Grid.rectilinear(lon, [0, 10], mask)
    return Grid.polygons(*(shapes.quads(a) for a in np.meshgrid(lon, [0, 10])), mask)


@pytest.mark.parametrize("kind", ["rectilinear", "polygons"])
@pytest.mark.parametrize(("mask", "counted"), [(None, 0), (np.arange(37) > 0, 36)])
def test_a_repeated_cell_is_one_source_and_two_targets(kind, mask, counted):
    rows = conservative(ring(kind, mask), ring(kind))
    assert rows.sources.tolist() == [counted, *range(1, 36), counted]
    assert (rows.weights == 1).all()


@pytest.mark.parametrize("target", ["regular", "voronoi"])
def test_a_last_column_that_runs_past_the_first_counts_once(target):
    source = Grid.rectilinear([0, 100, 200, 365], [-90, 90])
    np.testing.assert_allclose(conservative(source, GLOBAL[target]).sums(), 1, rtol=1e-13)


@pytest.mark.parametrize("target", ["regular", "voronoi"])
def test_a_tripolar_grid_with_its_halo_conserves(target):
    source, target = shapes.folded(8), GLOBAL[target]
    expected = np.where(source.cells().repeats(), 0, source.area.ravel())
    found = shapes.delivered(conservative(source, target), source, target)
    np.testing.assert_allclose(found, expected, rtol=1e-13)


@pytest.mark.parametrize("as_polygons", [False, True])
def test_edges_that_differ_by_rounding_leave_no_slivers(as_polygons):
    summed = np.cumsum([-100, *[0.1] * 3600])
    source = Grid.rectilinear(summed, [-1, 0, 1])
    if as_polygons:
        source = Grid.polygons(*(shapes.quads(a) for a in np.meshgrid(summed, [-1, 1e-13, 1])))
    rows = conservative(source, Grid.rectilinear(np.arange(361), [-2, 0, 2]))
    assert (np.diff(rows.starts) == 10).all()


@pytest.mark.parametrize("lat", [0, 60, 89.9])
def test_cells_of_ten_metres_conserve(lat):
    steps = np.arange(21) * 1e-4
    nodes = np.meshgrid(179.9 + steps / np.cos(np.radians(lat)), lat + steps)
    source = Grid.polygons(*map(shapes.quads, nodes))
    target = Grid.rectilinear(
        179.9 + (steps * 1.3 - 1e-4) / np.cos(np.radians(lat)), lat - 1e-4 + steps * 1.3
    )
    found = shapes.delivered(conservative(source, target), source, target)
    np.testing.assert_allclose(found, source.area.ravel(), rtol=1e-9)


@pytest.mark.parametrize("target", [shapes.regular(30), shapes.cube(20)])
def test_many_cores_give_the_same_bits(target):
    source = shapes.rotated(150)
    alone = assert_conserves(source, target, 1e-11)
    with on_cores(4):
        shared = conservative(source, target)
    assert (alone.sources == shared.sources).all() and (alone.weights == shared.weights).all()
    assert (np.diff(alone.targets() * source.size + alone.sources) > 0).all()
