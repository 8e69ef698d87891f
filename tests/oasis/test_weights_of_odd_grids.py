"""SCRIPR from regions, past the poles and onto repeated cells."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

from gridlink import ConfigError
from gridlink.oasis.planning.maps import find_map
from tests.support.oasis.jobs import Boxes, write_map
from tests.support.oasis.weights import GLOBE, reduced, regrid, scripr, smooth  # noqa: F401


@pytest.mark.parametrize("shape", [(19, 36), (1, 684)])
@pytest.mark.parametrize("is_source", [True, False])
def test_cells_end_at_the_pole_that_their_corners_pass(regrid, shape, is_source):  # noqa: F811
    odd = Boxes("from", (-5, 355, 36), (-95, 95, 19))
    odd.shape = shape
    source, target = (odd, GLOBE) if is_source else (GLOBE, odd)
    got = regrid("CONSERV U SCALAR LATITUDE 1 DESTAREA FIRST", source, target, 200 + source.lat)
    assert_allclose(got, 200 + target.lat, atol=5)


def test_a_cell_that_is_nowhere_is_refused_unless_it_is_masked(regrid):  # noqa: F811
    source = Boxes("from", (0, 360, 36), (-90, 90, 18))
    source.planes[6, 100] = -999
    arguments = "CONSERV LR SCALAR LATLON 1 FRACAREA FIRST", source, GLOBE, np.ones(source.size)
    with pytest.raises(ConfigError, match=r"cell 100 .* not a place on the sphere"):
        regrid(*arguments)
    source.planes[10, 100] = 1
    assert regrid(*arguments).max() == pytest.approx(1)


@pytest.mark.parametrize(
    ("setting", "filled"),
    [
        ("BILINEARNF LR SCALAR LATLON 10", 36),
        ("BILINEARNF LR SCALAR LATITUDE 10", 360),
        ("DISTWGTNF LR SCALAR LATITUDE 10 4", 720),
        ("DISTWGTNF LR SCALAR LATLON 1 4", 1800),
        ("BILINEAR LR SCALAR LATLON 10", 1800),
    ],
)
def test_neighbours_are_sought_only_in_the_bins(regrid, setting, filled):  # noqa: F811
    got = regrid(setting, Boxes("from", (10, 30, 20), (10, 20, 10)), GLOBE, np.full(200, 5.0))
    assert_allclose(got[got != 0], np.full(filled, 5.0))


@pytest.mark.parametrize(("bins", "by_oasis"), [(1, [2.245, 2.138]), (10, [2.383, 1.758])])
def test_so_is_the_fill_of_a_target_amid_masked_sources(regrid, bins, by_oasis):  # noqa: F811
    source = Boxes("from", (0, 360, 72), (-90, 90, 36))
    lon, lat = np.radians([source.lon, source.lat])
    source.planes[10] = np.sin(3 * lon) * np.cos(4 * lat + np.radians(10)) > 0.5
    target = Boxes("to", (1.1, 361.1, 60), (-90.2, 89.8, 30))
    field = 2 + np.cos(lat) ** 2 * np.cos(2 * lon) + source.lat / 200
    got = regrid(f"BILINEAR LR SCALAR LATLON {bins}", source, target, field)
    assert_allclose(got.reshape(target.shape)[7, [34, 54]], by_oasis, atol=1e-3)


def rotated(name, lon, lat):
    grid, tilt = Boxes(name, lon, lat), np.exp(1j * np.radians(50))
    x, y = np.radians([grid.lon, grid.lat])
    turned = (np.cos(y) * np.cos(x) + 1j * np.sin(y)) * tilt
    grid.planes[0] = 40 + np.degrees(np.arctan2(np.cos(y) * np.sin(x), turned.real))
    grid.planes[1] = np.degrees(np.arcsin(turned.imag))
    return grid


@pytest.mark.parametrize("columns", [30, 10])
def test_a_region_has_no_seam(regrid, columns):  # noqa: F811
    source = rotated("from", (-15, 15, columns), (-10, 10, 20))
    target = rotated("to", (-2, 2, 11), (-9.85, -9.65, 2))
    got = regrid("BILINEAR LR SCALAR LATLON 1", source, target, 20 - 10 * (source.lon / 15) ** 2)
    assert_allclose(got, 20, atol=0.5)


@pytest.mark.parametrize("method", ["LOCCUNIF", "LOCCDIST"])
def test_a_repeated_column_takes_no_share_of_a_river(regrid, method):  # noqa: F811
    source, target = (
        Boxes("from", (2, 22, 2), (1, 11, 1), [1]),
        Boxes("to", (0, 370, 37), (0, 20, 2)),
    )
    got = regrid(f"{method} LR SCALAR LATLON 1 2", source, target, np.ones(2))
    assert (got * target.area)[target.lon < 360].sum() == pytest.approx(source.area[0])


def test_a_map_under_its_older_name_is_used_whatever_its_links(tmp_path):
    write_map(path := tmp_path / "rmp_from_to_to_DISTWGT.nc", np.eye(6))
    assert find_map(scripr("DISTWGT LR SCALAR LATLON 1 4"), tmp_path) == path


@pytest.mark.parametrize(("method", "of_oasis"), [("BILINEAR", 0.017151), ("BICUBIC", 0.0014317)])
def test_the_coasts_of_a_reduced_grid_are_as_accurate_as_under_oasis(regrid, method, of_oasis):  # noqa: F811
    got = regrid(f"{method} D SCALAR LATITUDE 1", reduced(), GLOBE, smooth(reduced()))
    assert abs(got - smooth(GLOBE))[abs(GLOBE.lat) < 70].mean() == pytest.approx(of_oasis, rel=1e-3)


def test_bicubic_from_the_outer_rows_of_a_reduced_grid_is_as_in_oasis(regrid):  # noqa: F811
    got = regrid("BICUBIC D SCALAR LATITUDE 1", reduced(), GLOBE, smooth(reduced()))
    assert got[0] == pytest.approx(1.97822326818, abs=1e-9)


@pytest.mark.parametrize("normalization", ["DESTARTR", "FRACARTR"])
@pytest.mark.parametrize(
    ("theirs", "ours", "by_oasis"),
    [(1, 0.9, 1 / 0.9), (1, 0.2, 1), (1, 0.82, 1), (0.82, 1, 0.82), (1.5, 1.1, 1 / 1.1)],
)
def test_true_areas_correct_by_under_a_fifth(regrid, normalization, theirs, ours, by_oasis):  # noqa: F811
    source, target = Boxes("from", (0, 40, 20), (20, 50, 15)), Boxes("to", (9, 19, 5), (31, 41, 5))
    source.planes[11] *= theirs
    target.planes[11] *= ours
    got = regrid(f"CONSERV LR SCALAR LATLON 1 {normalization} FIRST", source, target, np.ones(300))
    assert_allclose(got, by_oasis, rtol=1e-3)


def test_bicubic_does_not_extrapolate_far_from_a_region(regrid):  # noqa: F811
    source = reduced()
    source.planes[1] = 67 + source.planes[1] / 5
    noise = np.random.default_rng(0).random(source.size)
    assert abs(regrid("BICUBIC D SCALAR LATITUDE 1", source, GLOBE, noise) - 0.5).max() < 2
