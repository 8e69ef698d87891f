"""A part's share of a cell is of its area, whatever map it comes through."""

import shutil

import netCDF4
import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from gridlink import ConfigError, Grid
from gridlink.config.coupling import gets_of
from gridlink.config.runfile import parse
from gridlink.regrid import mapfile
from gridlink.regrid.export import write_map
from tests.support.meanings import band
from tests.support.plan.exchange import Exchange, bits, dealt
from tests.support.plan.merges import RUN
from tests.support.plan.single_precision import KINDS


def planned(tmp_path, method, mask):
    sea, air = band(0, 1, 2, mask=mask), band(0, 2)
    write_map(tmp_path / "map.nc", method, sea.cells(), air.cells(), 1)
    merged = gets_of(parse(RUN, tmp_path / "run.toml").components, "b")["in"]
    return Exchange(merged.parts["sea"], sea, air)


@pytest.mark.parametrize("method", ["bilinear", "nearest"])
def test_an_interpolation_is_refused_only_where_it_has_coasts(tmp_path, method):
    planned(tmp_path, "conservative", [1, 0])
    planned(tmp_path, method, None)
    with pytest.raises(ConfigError, match="share of a coastal cell"):
        planned(tmp_path, method, [1, 0])


def test_a_maps_rows_are_summed_once_until_it_changes(tmp_path, monkeypatch):
    summed, sum_rows = [], mapfile._rows_sum_to_one
    monkeypatch.setattr(mapfile, "_rows_sum_to_one", lambda f: summed.append(f) or sum_rows(f))
    planned(tmp_path, "bilinear", None)
    path = tmp_path / "map.nc"
    assert mapfile.interpolates(path) and len(summed) == 1
    with netCDF4.Dataset(shutil.copy(path, tmp_path / "halved.nc"), "a") as file:
        file["S"][:] /= 2
    (tmp_path / "halved.nc").replace(path)
    assert not mapfile.interpolates(path)


@pytest.mark.parametrize("mask", [None, [1, 1, 0]])
def test_a_runoff_map_keeps_its_water_whatever_its_method_is_called(tmp_path, mask):
    rivers, sea = band(0, 1, 2, 3, mask=mask), band(0, 2, 6, mask=[0, 1])
    write_map(tmp_path / "map.nc", "conservative", rivers.cells(), sea.cells(), 1, np.inf)
    with netCDF4.Dataset(tmp_path / "map.nc", "a") as file:
        file.map_method, file.normalization = "nearest neighbor smoothing", "conservative"
    part = gets_of(parse(RUN, tmp_path / "run.toml").components, "b")["in"].parts["sea"]
    values, share = Exchange(part, rivers, sea).read({"x": np.array([1.0, 1, 0])})["x"]
    assert (values * share * sea.area.ravel()).sum() == pytest.approx(rivers.area[0, :2].sum())


@pytest.mark.parametrize("method", ["bilinear", "nearest", "patch"])
def test_its_values_stay_the_maps_on_any_split(tmp_path, method):
    sea = Grid.rectilinear(np.arange(3, 27), np.arange(2, 18))
    air = Grid.rectilinear(np.arange(0, 41, 5), np.arange(0, 21, 5))
    write_map(tmp_path / "map.nc", method, sea.cells(), air.cells(), 1)
    part = gets_of(parse(RUN, tmp_path / "run.toml").components, "b")["in"].parts["sea"]
    alone = replace(part, input=replace(part.input, merge_begins=UNSET))
    put = {"x": np.random.default_rng(0).random(sea.size)}
    whole = Exchange(part, sea, air).read(put)
    (values, share), (mapped, _) = whole["x"], Exchange(alone, sea, air).read(put)["x"]
    _, cover = Exchange(replace(alone, input=replace(alone.input, weights="")), sea, air).read(put)[
        "x"
    ]
    np.testing.assert_allclose(share, cover, atol=1e-12)
    assert np.ma.allclose(values, mapped) and values.count() == 24
    split = Exchange(part, sea, air, dealt(sea, 7), dealt(air, 5, seed=1))
    assert bits(split.read(put)) == bits(whole)


def panels(*spans, parallels):
    """Cells of 2°, between these longitudes and from 0° to 10° north."""
    west = np.concatenate([np.arange(*span, 2.0) for span in spans])
    lon, lat = (each.reshape(-1, 1) for each in np.meshgrid(west, np.arange(0.0, 10, 2)))
    across, up = np.array([[0, 2, 2, 0], [0, 0, 2, 2]])
    return Grid.polygons(lon + across, lat + up, parallels=parallels)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("parallels", [False, True])
def test_a_place_that_two_panels_cover_counts_once(tmp_path, kind, parallels):
    sea = panels((1, 15), (8, 22), parallels=parallels)
    air = KINDS[kind](np.arange(0.0, 26, 5), np.array([2.0, 8, 13]), mask=None)
    write_map(tmp_path / "map.nc", "distance", sea.cells(), air.cells(), 1)
    part = gets_of(parse(RUN, tmp_path / "run.toml").components, "b")["in"].parts["sea"]
    put = {"x": np.full(sea.size, 100.0)}
    values, share = (whole := Exchange(part, sea, air).read(put))["x"]
    np.testing.assert_allclose(values, 100)
    np.testing.assert_allclose(share[1:4], 1, rtol=1e-12)
    np.testing.assert_allclose(share, np.outer([1, 0.4], [0.8, 1, 1, 1, 0.4]).ravel(), atol=1 / 32)
    split = Exchange(part, sea, air, dealt(sea, 7), dealt(air, 5, seed=1))
    assert bits(split.read(put)) == bits(whole)
