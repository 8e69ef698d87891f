"""Records that are hard to tell from others are read rightly, or refused with advice that works."""

import numpy as np
import pytest

from gridlink import ConfigError, Grid, RunHandle, UsageError
from gridlink.forcing import Forcing, ForcingData, Years
from tests.support.arrays.dated import put_dated
from tests.support.netcdf_files import dataset
from tests.support.stand_in.datasets import MONTHS, sea, uniform
from tests.support.stand_in.dates import opened, put
from tests.support.stand_in.forced import DAY, refused, run_file, saved


@pytest.mark.parametrize(("between", "day"), [("linear", 1.5), ("hold", 2)])
def test_zeros_over_land_in_one_record_of_a_long_file_are_refused(between, day, tmp_path):
    data = opened(
        [sea(np.where(np.arange(100) == 2, 0, 280), range(100))], tmp_path, between=between
    )
    assert put(data, [1]) == [280]
    with pytest.raises(ConfigError, match=r"exactly 0 .* record 2"):
        put(data, [day])


def test_zeros_below_the_sea_floor_are_refused_and_the_advice_is_right(tmp_path):
    values, text = np.full((3, 2, 4), 280.0), run_file("{ x.levels = 3 }")
    values[2, 0] = 0
    data = dataset(values)
    with pytest.raises(ConfigError, match="missing_value of 0"):
        opened([data], tmp_path, text)
    data.x.attrs["missing_value"], data.x.encoding["_FillValue"] = 0.0, None
    assert opened([data], tmp_path, text).at("out", 0)["x"].mask.sum() == 4


@pytest.mark.parametrize("first", [280, 0], ids=["a sound file", "put before"])
def test_a_later_job_puts_no_zeros_whatever_the_run_has_put(first, start_run, tmp_path):
    run, (path,) = start_run(run_file()), saved([sea([0, 0], [0, 1])], tmp_path)
    with run.join("files", grid=Grid.from_file(path), cells=np.arange(8)) as link:
        link.put("out", 0, {"x": sea([first], [0]).x.values[0].ravel()})
    run.down()
    with pytest.raises(ConfigError, match="exactly 0"):
        put(ForcingData(RunHandle(run.up().folder), "files", Forcing([path])), [1])


def test_frozen_lakes_are_refused_and_the_advice_is_right(tmp_path):
    data = dataset([[0.0] * 360, [15] * 360], units="degC")
    data.x.attrs["standard_name"] = "sea_surface_temperature"
    with pytest.raises(ConfigError, match=r"frozen .* remove its standard_name"):
        opened([data], tmp_path, run_file('["x"]'))
    del data.x.attrs["standard_name"]
    assert opened([data], tmp_path, run_file('["x"]')).at("out", 0)["x"].mean() == 7.5


def series(days, split):
    return [uniform([day], [day]) for day in days] if split else [uniform(days, days)]


@pytest.mark.parametrize("split", [False, True])
@pytest.mark.parametrize("unit", [1 / 24, 1, 5])
def test_every_second_record_may_not_be_missing_at_the_end(unit, split, tmp_path):
    days = np.array([*range(4), *range(5, 21, 2)]) * unit
    refused("has a gap .* --max-gap", run_file(), series(days, split), tmp_path, until=0)
    data = opened(series(days, split), tmp_path, max_gap=round(2 * unit * DAY))
    assert put(data, [4 * unit]) == [4 * unit]


@pytest.mark.parametrize("split", [False, True])
@pytest.mark.parametrize(
    "hours",
    [
        [*range(12), *range(12, 36, 3), *range(36, 84, 6), *range(84, 200, 12)],
        [*range(0, 31 * 24, 24), *MONTHS[1:] * 24],
    ],
    ids=["a forecast", "days and then months"],
)
def test_a_series_may_slow_down(hours, split, tmp_path):
    files, longest = series(np.array(hours) / 24, split), 3600 * int(np.diff(hours).max())
    refused("--max-gap", run_file(), files, tmp_path)
    assert put(opened(files, tmp_path, max_gap=longest), [0.5, 7]) == [0.5, 7]


def seasons(days, method=""):
    return uniform([1, 2, 3, 4], days, method=method, since="2003-01-01")


@pytest.mark.parametrize("split", [False, True])
@pytest.mark.parametrize("method", ["", "time: mean"])
@pytest.mark.parametrize(
    "days", [[44.5, 135, 227, 318.5], [31, 120, 212, 304], [44.5, 135, 166, 318.5]]
)
def test_seasons_in_their_last_months_are_refused_with_no_history(days, method, split, tmp_path):
    data = seasons(days, method)
    files = [data.isel(time=[n]) for n in range(4)] if split else [data]
    refused("middle month", run_file(), files, tmp_path, cycle=Years(1), until=0)


@pytest.mark.parametrize(("method", "stamped"), [("time: point", None), ("", "middle")])
def test_quarters_that_are_dated_rightly_can_say_so(method, stamped, tmp_path):
    files = [seasons([45, 135.5, 227, 319], method)]
    assert put(opened(files, tmp_path, cycle=Years(1), stamped=stamped), [135.5]) == [2]


@pytest.mark.parametrize("split", [False, True])
@pytest.mark.parametrize("years", [(2001, 2004), (2000, 2003)])
@pytest.mark.parametrize("stamped", ["middle", "end"])
def test_a_leap_year_may_move_a_climatologys_february(stamped, years, split, tmp_path):
    """As `cdo ymonmean` writes it from means with no bounds: they run from stamp to stamp."""

    def stamps(year):
        firsts = (np.datetime64(f"{year}-01") + np.arange(13)).astype("M8[D]")
        days = (firsts - np.datetime64("2000-01-01")).astype(float)
        return (days[1:] + days[:-1]) / 2 if stamped == "middle" else days[1:] - 1

    bounds = np.column_stack([stamps(year) for year in years])
    data = uniform(np.arange(12), bounds[:, 1], bounds, "time: mean", since="2000-01-01")
    files = [data.isel(time=[n]) for n in range(12)] if split else [data]
    data = opened(files, tmp_path, cycle=Years(1), between="hold", stamped=stamped)
    assert put(data, MONTHS[1:] - 0.1) == list(range(12))
    assert put(data, MONTHS[:12]) == list(range(12))


def test_how_long_a_record_is_held_goes_by_the_last_spacing(start_run):
    with pytest.raises(UsageError, match="but this put is at 2030-01-01 10:00"):
        put_dated(start_run, "2030-01-01", [*[0] * 6, 6, 7, *[8] * 20])
