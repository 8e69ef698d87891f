"""Forecasts, CDO's climatologies and other ordinary input are read as they were meant."""

import numpy as np
import pytest
import xarray as xr

from gridlink import ConfigError
from gridlink.forcing import Years
from tests.support.arrays.tiles import GRID, TILES, TRUTH, join_tiles, run_of
from tests.support.netcdf_files import dataset
from tests.support.stand_in.cdo import yseasmean
from tests.support.stand_in.datasets import MONTHS, uniform
from tests.support.stand_in.dates import opened, put
from tests.support.stand_in.forced import refused, run_file


@pytest.mark.parametrize(
    ("name", "labels"),
    [
        ("reftime", {"long_name": "initial time of forecast"}),
        ("reftime", {"standard_name": "time"}),
        ("begun", {"standard_name": "time", "long_name": "Initial time"}),
        ("date_written", {}),
    ],
)
@pytest.mark.parametrize("lead", [1, 9])
def test_other_dates_do_not_overrule_the_time_axis(name, labels, lead, tmp_path):
    days = np.arange(4)
    data = uniform(days, days)
    data = data.assign_coords({name: ("time", days - lead, data.time.attrs | labels)})
    assert put(opened([data], tmp_path), [0, 1, 2]) == [0, 1, 2]


@pytest.mark.parametrize("method", ["", "time: point"])
def test_a_climatology_of_snapshots_stands_at_the_middles_of_its_months(method, tmp_path):
    firsts, lasts = MONTHS[:12], MONTHS[1:] - 1
    bounds = np.column_stack([firsts, lasts + 730])
    data = uniform((firsts + lasts) / 2, lasts + 730, bounds, method, since="2001-01-01")
    assert put(opened([data], tmp_path, cycle=Years(1)), [100, 150, 200]) == [100, 150, 200]


@pytest.mark.parametrize("method", ["", "time: mean"])
def test_seasons_that_are_dated_in_their_last_months_are_refused(method, tmp_path):
    data = yseasmean([44.5, 135, 227, 318.5], method)
    with pytest.raises(ConfigError, match="middle month"):
        opened([data], tmp_path, cycle=Years(1))


def test_seasons_that_are_dated_on_their_last_days_need_stamped(tmp_path):
    data = yseasmean([58, 150, 242, 333])
    with pytest.raises(ConfigError, match="--stamped"):
        opened([data], tmp_path, cycle=Years(1))


@pytest.mark.parametrize(
    ("days", "stamped"), [([14, 104, 196, 287], None), ([58, 150, 242, 333], "end")]
)
def test_seasons_that_can_be_placed_are_read(days, stamped, tmp_path):
    data = opened([yseasmean(days)], tmp_path, cycle=Years(1), stamped=stamped)
    assert data.at("out", 105 * 86400)["x"].flat[0] == pytest.approx(2, abs=0.02)


def test_a_forecast_with_a_file_for_each_record_may_change_its_frequency(tmp_path):
    files = [uniform([hour], [hour / 24]) for hour in [*range(4), *range(6, 22, 3)]]
    refused("--max-gap 3h", run_file(), files, tmp_path)
    for file in files:
        file.time.attrs["reference_time"] = 1893456000.0  # As wgrib2 marks a forecast.
    assert put(opened(files, tmp_path), np.array([2, 4, 20]) / 24) == [2, 4, 20]


@pytest.mark.parametrize("missing", [2, 12, 24])
def test_such_a_forecast_may_still_lack_no_file(missing, tmp_path):
    days = np.array(sorted({*range(6), *range(6, 46, 3)} - {missing})) / 24
    refused("has a gap", run_file(), [uniform([d], [d]) for d in days], tmp_path)


@pytest.mark.parametrize(
    "dims", [("eta_rho", "xi_rho"), ("eta_v", "xi_v"), ("row", "col"), ("iy", "jx")]
)
@pytest.mark.parametrize("turn", [1, -1])
def test_the_names_of_roms_and_of_images_order_every_tile(start_run, dims, turn):
    run = run_of(start_run, '["t"]', len(TILES))
    for link, tile in zip(join_tiles(run, GRID), TILES, strict=True):
        link.put("out", 0, {"t": xr.DataArray(TRUTH[tile], dims=dims).transpose(*dims[::turn])})
        link.close()
    with run.join("b", grid=GRID) as b:
        np.testing.assert_allclose(b.get("in", 0)["t"].data, TRUTH, atol=1e-9)


@pytest.mark.parametrize("summer", [12, 0])
def test_zeros_over_land_are_refused_though_other_records_have_it_filled_in(summer, tmp_path):
    values = np.full((3, 2, 360), 15.0)
    values[:, 0] = [[summer], [0], [summer]]
    data = dataset(values, days=[0, 1, 2], units="degC")
    data.x.attrs["standard_name"] = "sea_surface_temperature"
    with pytest.raises(ConfigError, match="exactly 0"):
        opened([data], tmp_path, run_file('["x"]'), until=2 * 86400)
