"""Open bugs of input that is hard to tell from other input: it is misread, or refused."""

import numpy as np
import xarray

from gridlink import ConfigError, UsageError
from gridlink.forcing import Years
from tests.bindings.forced import DAY, run_file
from tests.bindings.netcdf_files import dataset
from tests.bindings.test_arrays_as_meant import GRID, TILES, TRUTH, join_tiles, run_of
from tests.bindings.test_dates_and_zeros import put_dated
from tests.bindings.test_forcing_dates import opened, ymonmean
from tests.bindings.test_forcing_times import uniform
from tests.known_issues.verdict import open_bug, outcome, promised


@open_bug("values2/02")
def test_a_record_that_is_held_past_the_end_of_its_file_is_refused_at_once(start_run):
    got = outcome(put_dated, start_run, "2030-01-01", [0, 1, 2, 2, 2])
    promised(isinstance(got, UsageError), "the record of 02:00 was put at 04:00")


@open_bug("values2/02")
def test_a_record_may_be_held_as_the_spacing_grows_sixfold(start_run):
    got = outcome(put_dated, start_run, "2030-01-01", [0, 1] + [2] * 6 + [8])
    promised(not isinstance(got, UsageError), got)


@open_bug("values2/03")
def test_dimensions_with_unknown_names_are_taken_on_a_square_tile_too(start_run):
    links = join_tiles(run_of(start_run, '["t"]', len(TILES)), GRID)
    fields = [{"t": xarray.DataArray(TRUTH[tile], dims=("up", "along"))} for tile in TILES]
    errors = [outcome(link.put, "out", 0, each) for link, each in zip(links, fields, strict=True)]
    for link in links:
        link.abort()
    promised(len({isinstance(error, UsageError) for error in errors}) == 1, errors)


@open_bug("values2/08")
def test_six_files_that_are_missing_evenly_at_the_end_are_a_gap(tmp_path):
    files = [uniform([day], [day]) for day in [*range(4), *range(5, 17, 2)]]
    got = outcome(opened, files, tmp_path, until=15 * DAY)
    promised(isinstance(got, ConfigError), "every second day is interpolated")


@open_bug("values2-seasons-from-cdo")
def test_seasons_with_no_history_are_not_placed_in_their_last_months(tmp_path):
    seasons = uniform([1, 2, 3, 4], [44.5, 135, 227, 318.5], since="2003-01-01")
    got = outcome(lambda: opened([seasons], tmp_path, cycle=Years(1)).at("out", 105 * DAY))
    promised(isinstance(got, ConfigError) or abs(got["x"].flat[0] - 2) < 0.1, "spring is late")


@open_bug("values2-frozen-lakes")
def test_a_winter_s_file_with_frozen_lakes_is_taken(tmp_path):
    values = np.full((3, 2, 360), 15.0)
    values[:, 0] = 0
    winter = dataset(values, days=[0, 1, 2], units="degC")
    winter.x.attrs["standard_name"] = "sea_surface_temperature"
    summer = (winter + 12).assign_coords(time=("time", [3, 4, 5], winter.time.attrs))
    summer.x.attrs = winter.x.attrs
    got = outcome(opened, [winter, summer], tmp_path, run_file('["x"]'))
    promised("exactly 0" not in str(got), got)


@open_bug("last3/02")
def test_a_climatology_whose_february_moved_in_a_leap_year_is_taken(tmp_path):
    data = ymonmean(2004, "standard", bounded=False)
    data["time_bnds"] = data["time_bnds"].astype(float)
    data["time_bnds"][1, 1] += 0.5
    data = data.assign_coords(time=("time", data["time_bnds"].values[:, 1], data.time.attrs))
    got = outcome(opened, [data], tmp_path, cycle=Years(1))
    promised(not isinstance(got, ConfigError), got)
