"""`SCRIPR CONSERV` covers a pole once, though round-off has moved the corners there."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

from gridlink import ConfigError
from tests.support.oasis.jobs import Boxes
from tests.support.oasis.weights import regrid

__all__ = ["regrid"]


def cover(regrid, source, south, north):
    setting = "CONSERV LR SCALAR LATLON 1 DESTAREA FIRST"
    target = Boxes("to", (0, 360, 72), (south, north, 3))
    return regrid(setting, source, target, np.ones(source.size))


@pytest.mark.parametrize("short", [1e-14, 1.5e-6, 8e-6])
def test_a_corner_that_is_short_of_a_pole_leaves_no_hole(regrid, short):
    """Its longitude means nothing, and differs between the cells that meet there."""
    source = Boxes("from", (0, 360, 12), (80, 90, 1))
    is_polar = source.planes[6:10] == 90
    source.planes[2:6] = np.where(is_polar, source.lon, source.planes[2:6])
    source.planes[6:10][is_polar] -= short
    assert_allclose(cover(regrid, source, 87, 90), 1, rtol=1e-4)


def test_a_pole_on_an_edge_in_single_precision_is_not_covered_twice(regrid):
    """The south pole lies on a rotated globe's seam, whose two copies are rounded differently."""
    source, tilt = Boxes("from", (-180, 180, 72), (-90, 90, 36)), np.radians(32.5)
    for lon, lat in (0, 1), (slice(2, 6), slice(6, 10)):
        x, y = np.radians(source.planes[lon]), np.radians(source.planes[lat])
        up = np.sin(tilt) * np.sin(y) + np.cos(tilt) * np.cos(y) * np.cos(x)
        ahead = np.sin(tilt) * np.cos(y) * np.cos(x) - np.cos(tilt) * np.sin(y)
        east = np.degrees(np.arctan2(np.cos(y) * np.sin(x), ahead))
        source.planes[lon] = (190.1 + east).astype("f4")
        source.planes[lat] = np.degrees(np.arcsin(up.clip(-1, 1))).astype("f4")
    assert_allclose(cover(regrid, source, -90, -87), 1, rtol=1e-3)


def short_of(pole):
    """The longitudes of its polar corners are round-off, and differ across its seam."""
    source = Boxes("from", (0, 360, 12), (*sorted([pole, pole * 8 / 9]), 1))
    is_polar = source.planes[6:10] == pole
    source.planes[2:6] = np.where(is_polar, np.where(source.lon > 180, 90, 270), source.planes[2:6])
    source.planes[6:10][is_polar] = np.degrees(np.arcsin(1 - 2.0**-24)) * np.sign(pole)
    return source


@pytest.mark.parametrize("pole", [90, -90])
def test_a_corner_that_an_arcsine_left_short_of_a_pole_is_covered_once(regrid, pole):
    assert_allclose(cover(regrid, short_of(pole), *sorted([pole, pole * 87 / 90])), 1, rtol=1e-9)


def test_cells_that_overlap_even_with_such_corners_on_the_pole_are_refused(regrid):
    source = short_of(90)
    source.planes[2:6, 0] += 10
    with pytest.raises(ConfigError, match=r"overlap cell .* at latitude 90.*Mend their corners"):
        cover(regrid, source, 87, 90)


def test_true_corners_near_a_pole_stay(regrid):
    """The grid is sheared, so that its cells are no boxes. Its last row is 0.02° high."""
    source = Boxes("from", (0, 360, 36), (89.9, 90, 5))
    source.planes[2:6] += 100 * (source.planes[6:10] - 89.9)
    target = Boxes("to", (0, 360, 4), (89.99, 90, 1))
    is_last = source.lat > 89.98
    got = regrid("CONSERV LR SCALAR LATLON 1 DESTAREA FIRST", source, target, is_last * 1.0)
    assert_allclose(got, 1, rtol=1e-6)
