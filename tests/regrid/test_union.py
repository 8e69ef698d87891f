"""The share of a cell that overlapping sources cover is that of their union."""

import numpy as np
import pytest

from gridlink import Grid
from gridlink.grids import polygons
from gridlink.regrid.union import covered_once
from gridlink.regrid.weights import weights

ACROSS, UP = np.array([[0, 1, 1, 0], [0, 0, 1, 1]])


def shares(source, target):
    """No share depends on which other targets there are."""

    def of(cells):
        return covered_once(weights("conservative", source.cells(), cells), source.cells(), cells)

    cells = target.cells()
    whole = of(cells)
    assert [of(cells.take(np.array([at])))[0] for at in range(len(cells))] == whole.tolist()
    return whole


def squares(west, south, side):
    lon, lat = (each.reshape(-1, 1) for each in np.meshgrid(west, south))
    return np.stack([lon + side * ACROSS, lat + side * UP])


def test_a_rim_that_two_panels_share_counts_once():
    panels = [squares(np.arange(*span, 2.0), np.arange(0, 10, 2), 2) for span in ((1, 15), (8, 22))]
    sea = Grid.polygons(*np.hstack(panels), parallels=True)
    air = Grid.rectilinear([10, 12], [8, 13])
    covered = Grid.rectilinear([10, 12], [8, 10]).area.sum() / air.area.sum()
    np.testing.assert_allclose(shares(sea, air), covered, rtol=1e-12)


@pytest.mark.parametrize("parallels", [False, True])
@pytest.mark.parametrize("turn", [0, 360])
def test_so_does_each_of_many_fjords(parallels, turn):
    west = np.arange(-30, 30)
    first = squares(west[west % 5 < 2] / 10, np.arange(-5, 35) / 10, 0.1)
    second = first + np.array([turn, 0.03])[:, None, None]
    sea = Grid.polygons(*np.hstack([first, second]), parallels=parallels)
    np.testing.assert_allclose(shares(sea, Grid.rectilinear([-3, 0, 3], [0, 3])), 0.4, rtol=1e-10)


@pytest.mark.parametrize("way", [1, -1], ids=["anticlockwise", "clockwise"])
@pytest.mark.parametrize("middle", [(0, 0), (200, 90)])
def test_concave_cells_that_overlap_cover_what_their_parts_do(way, middle):
    """Straight lines in a tangent plane are great circles."""

    def grid(*shapes):
        lon, lat = np.array(middle, float)[:, None]
        plane = np.concatenate(polygons.tangents(lon, lat)) / 20
        points = polygons.vectors(lon, lat) + (np.array(shapes)[:, ::way] - 1.2) @ plane
        corners = np.reshape(polygons.degrees(points.reshape(-1, 3)), (2, len(shapes), -1))
        return Grid.polygons(*corners, parallels=False)

    def box(west, east, south, north):
        return [(west, south), (east, south), (east, north), (west, north)]

    hook = np.array([(0, 0), (3, 0), (3, 1), (1, 1), (1, 3), (0, 3)])
    ring = grid(box(0, 3, 0, 1), box(0, 3, 2, 3), box(0, 1, 1, 2), box(2, 3, 1, 2))
    air = grid(box(-1, 1.5, -1, 2.5), box(1.5, 4, -1, 2.5), box(-1, 4, 2.5, 4))
    expected = weights("conservative", ring.cells(), air.cells()).sums()
    np.testing.assert_allclose(shares(grid(hook, 3 - hook), air), expected, rtol=1e-12)
