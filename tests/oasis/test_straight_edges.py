"""SCRIP's edges are straight in longitude and latitude, and so are those of `SCRIPR CONSERV`."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

from gridlink import Grid
from gridlink.oasis.planning.straight_edges import Outlines, conservative
from tests.oasis.jobs import Boxes
from tests.oasis.test_weights_of_odd_grids import regrid

__all__ = ["regrid"]
FIRST = "CONSERV LR SCALAR LATLON 1 DESTAREA FIRST"


def sheared(*arguments):
    grid = Boxes(*arguments)
    grid.planes[2:6] += (grid.planes[6:10] - 30) / 10
    return grid


def test_an_edge_of_one_latitude_is_a_parallel(regrid):
    source, target = sheared("from", (0, 40, 1), (0, 60, 2)), Boxes("to", (15, 25, 1), (30, 35, 1))
    assert_allclose(regrid(FIRST, source, target, np.array([0.0, 1])), 1, rtol=1e-13)


@pytest.mark.parametrize("is_clockwise", [False, True])
@pytest.mark.parametrize("turn", [0, -360, 360])
def test_a_slanting_edge_cuts_a_box_as_its_integral_says(regrid, turn, is_clockwise):
    source = sheared("from", (turn - 40, turn + 40, 2), (0, 60, 1))
    if is_clockwise:
        source.planes[2:6], source.planes[6:10] = source.planes[5:1:-1], source.planes[9:5:-1]
    lat = 10 + 40 * (np.arange(100_000) + 0.5) / 100_000
    share = np.average((5 - (lat - 30) / 10) / 10, weights=np.cos(np.radians(lat)))
    got = regrid(FIRST, source, Boxes("to", (-5, 5, 1), (10, 50, 1)), np.array([0.0, 1]))
    assert_allclose(got, share, rtol=1e-9)


def tilted(degrees, columns=16):
    """A globe of polygons whose own poles are so far from the true ones."""
    lon, lat = np.radians(Boxes("", (0, 360, columns), (-90, 90, 8)).planes[2:10]).reshape(2, 4, -1)
    turned = (np.cos(lat) * np.cos(lon) + 1j * np.sin(lat)) * np.exp(1j * np.radians(degrees))
    across = np.cos(lat) * np.sin(lon)
    corners = (
        np.arctan2(across, turned.real),
        np.arctan2(turned.imag, np.hypot(across, turned.real)),
    )
    return Grid.polygons(*np.degrees(corners).round(11).transpose(0, 2, 1), parallels=False).cells()


@pytest.mark.parametrize(
    "other",
    [
        Grid.rectilinear(np.linspace(3, 363, 14), np.linspace(-90, 90, 8)).cells(),
        Grid.rectilinear([10, 370], [-90, 5, 90]).cells(),
        tilted(90, 12),
    ],
    ids=["boxes", "one column", "polygons"],
)
@pytest.mark.parametrize("tilt", [0, 45, 79], ids=lambda tilt: f"tilted by {tilt}")
def test_each_cell_is_shared_out_whole_with_its_moments(tilt, other):
    """The poles are on corners, or on edges."""
    for theirs, ours in (tilted(tilt), other), (other, tilted(tilt)):
        source, target = Outlines(theirs, as_source=True), Outlines(ours, as_source=False)
        rows = conservative(source, target, moments=True)
        assert target.area.sum() == pytest.approx(4 * np.pi, rel=1e-11)
        assert_allclose(rows.sums(), 1, rtol=1e-9)
        parts = np.column_stack([rows.weights, rows.offsets]) * target.area[rows.targets(), None]
        delivered = [np.bincount(rows.sources, part) for part in parts.T]
        assert_allclose(np.transpose(delivered), source.integrals(True), atol=1e-10)


@pytest.mark.parametrize("short", [1e-14, 1.5e-6, 8e-6])
def test_a_corner_that_round_off_leaves_short_of_a_pole_is_on_it(short):
    """Its longitude means nothing, and differs between the cells that meet there."""
    west = np.arange(0.0, 360, 30)[:, None]
    lon, lat = west + np.array([0, 30, 15]), np.zeros((12, 3)) + np.array([80, 80, 90 - short])
    source = Outlines(Grid.polygons(lon, lat).cells(), as_source=True)
    target = Outlines(Grid.rectilinear(np.arange(0, 361, 5), [85, 89, 90]).cells(), as_source=False)
    assert_allclose(conservative(source, target, moments=False).sums(), 1, rtol=1e-9)


def test_a_cell_round_a_pole_is_a_cap():
    cap = Grid.polygons([[0, 90, 180, 270]], [[-80] * 4]).cells()
    box = Grid.rectilinear([0, 360], [-90, -80]).cells()
    expected = np.column_stack([box.area(), box.moments()])
    assert_allclose(Outlines(cap, as_source=True).integrals(True), expected, atol=1e-13)


def test_no_weight_is_negative_where_straight_edges_would_cross(regrid):
    source = Boxes("from", (0, 1, 1), (0, 1, 1))
    source.planes[2:10, 0] = [0, 60, 120, 120, 80, 82, 80, 80]
    target = Boxes("to", (0, 120, 12), (78, 90, 12))
    got = regrid(FIRST, source, target, np.ones(1))
    area = Grid.polygons([[0, 60, 120]], [[80, 82, 80]]).area.sum()
    assert got.min() == 0 and (got * target.area).sum() == pytest.approx(area)
