"""A record is put at the time that its file means, and no record is made up."""

from pathlib import Path

import cftime
import numpy as np
import pytest

from gridlink import Grid
from gridlink.client.offline.stored_field import GridCheck
from gridlink.config.runfile import parse
from gridlink.config.spec import FieldSpec
from gridlink.forcing.cycle import Years
from gridlink.forcing.labels import placed
from gridlink.forcing.series import Series, find_records, record_units
from tests.support.netcdf_files import grid_of
from tests.support.stand_in.datasets import MONTHS, POINT, uniform
from tests.support.stand_in.forced import DAY, forced, refused, run_file, saved

CAM = Path(__file__).parents[3] / "shared/trap-files/cf_cam_monthly_means_stamped_at_end.nc"
TENS = [[0, 10], [10, 20], [20, 30]]
SNAPSHOTS = {"stamped": "instant"}


def values_at(days, datasets, folder, between="linear", cycle=0, stamped=None, **settings):
    run, paths = parse(run_file(**settings)), saved(datasets, folder)
    records = find_records(run, paths, "x", FieldSpec(), GridCheck(grid_of(4)), cycle)
    (records,) = placed([records], stamped, record_units(run, cycle), between=between)
    series = Series(records, np.array([0]), 0, between, cycle, run=run)
    return [pytest.approx(series.at(round(day * DAY))[0]) for day in days]


def test_a_mean_stamped_at_its_end_stands_at_its_middle(start_run, tmp_path):
    paths = saved([uniform([5, 15, 25], [10, 20, 30], TENS, "time: mean")], tmp_path)
    with forced(start_run(run_file(every="5d")), paths, grid_of(1)) as get:
        got = [get(day * DAY)["x"][0, 0] for day in range(0, 35, 5)]
    assert got == pytest.approx([5, 5, 10, 15, 20, 25, 25])


@pytest.mark.skipif(not CAM.exists(), reason="needs the real file")
def test_cams_january_is_put_in_the_middle_of_january(start_run):
    text = run_file('{ TREFHT = "K" }', "372h", "2000-01-01", 'run.calendar = "noleap"')
    with forced(start_run(text), [CAM], Grid.from_file(CAM)) as get:
        get(0)
        assert get(15.5 * DAY)["TREFHT"][0, 0] == pytest.approx(274.98, abs=0.005)


@pytest.mark.parametrize(
    ("method", "stamps", "linear", "held"),
    [
        ("area: time: mean", [0, 10, 20], 15, 15),
        ("area: mean where sea time: maximum (interval: 1 hr)", [10, 20, 30], 15, 15),
        ("area: mean time: point", [10, 20, 30], 10, 5),
        ("area: mean (comment: time: mean)", [10, 20, 30], 10, 15),
    ],
)
def test_cell_methods_say_whether_it_is_an_instant(method, stamps, linear, held, tmp_path):
    data = [uniform([5, 15, 25], stamps, TENS, method)]
    stamped = "instant" if "comment" in method else None  # With no method, it is asked about.
    assert values_at([15], data, tmp_path, stamped=stamped) == [linear]
    assert values_at([15], data, tmp_path, "hold") == [held]


@pytest.mark.parametrize(
    ("stamps", "stamped", "days"),
    [
        (MONTHS[:3], "start", [15.5, 45, 74.5]),
        (MONTHS[1:4], "end", [15.5, 45, 74.5]),
        (MONTHS[1:4] - 1, "end", [15.5, 45, 74.5]),
        (MONTHS[:3] + 14, None, [15.5, 45, 74.5]),
        ([1, 2, 3], "end", [0.5, 1.5, 2.5]),
        ([0.5, 1.5, 2.5], None, [0.5, 1.5, 2.5]),
    ],
)
def test_a_mean_without_bounds_is_placed_by_its_stamp(stamps, stamped, days, tmp_path):
    data = [uniform([1, 2, 3], stamps, method="time: mean")]
    assert values_at(days, data, tmp_path, stamped=stamped) == [1, 2, 3]
    assert values_at([days[1] - 0.4], data, tmp_path, "hold", stamped=stamped) == [2]


@pytest.mark.parametrize(
    "days",
    [MONTHS, [0, 10, 20, 31, 41, 51, 59, 69], [0, 9]],
    ids=["months", "thirds of months", "two records"],
)
def test_uneven_steps_are_not_gaps(days, tmp_path):
    assert values_at([0.25, 3], [uniform(days, days)], tmp_path) == [0.25, 3]


@pytest.mark.parametrize(
    ("days", "gap"), [([0, 0.5, 1.5, 2.5, 3.5], "1d"), ([0, 7, 14, 21, 22, 23, 24], "7d")]
)
def test_a_change_of_spacing_is_bridged_only_on_request(days, gap, start_run, tmp_path):
    data, text = [uniform(days, days)], run_file('["x"]', every="6h")
    refused(f"--max-gap {gap}", text, data, tmp_path)
    with forced(start_run(text), saved(data, tmp_path), grid_of(1), "--max-gap", gap) as get:
        steps = range(int(4 * days[-1]) + 1)
        assert [4 * get(n * DAY / 4)["x"][0, 0] for n in steps] == pytest.approx(steps)


def test_a_gap_is_bridged_only_on_request(start_run, tmp_path):
    data = [uniform([0] * 3, [33, 34, 35]), uniform([31] * 3, [0, 1, 2])]
    refused("gap of 31d .* --max-gap 31d", run_file(), data, tmp_path)
    run = start_run(run_file())
    with forced(run, saved(data, tmp_path), grid_of(1), "--max-gap", "31d") as get:
        assert [get(day * DAY)["x"][0, 0] for day in range(4)] == pytest.approx([31, 31, 31, 30])


def at(days):
    return [uniform(np.zeros(len(days)), days)]


def forecast(**more):
    data = uniform([0, 1], [-1, 0]).assign_coords(
        step=((), 24, {"standard_name": "forecast_period"})
    )
    data.time.attrs["standard_name"] = "forecast_reference_time"
    return data.assign_coords(more)


@pytest.mark.parametrize(
    ("datasets", "options", "message"),
    [
        (at([0, 1, 2, 4, 5]), {}, "gap of 2d"),
        (at([0, 30, 31, 32]), {}, "gap of 30d"),
        (at([0, 1, 2, 12, 22, 23]), {}, "gap of 10d"),
        (at([0, 1, 2, 4, 6, 8, 9, 10]), {}, "gap of 2d"),
        (at([0, 1, 2, 33, 34]), {"max_gap": 30 * DAY}, "gap of 31d"),
        (at(np.delete(MONTHS, 4)), {}, "gap of 61d"),
        (at(MONTHS[:6]), SNAPSHOTS | {"cycle": Years(1), "until": DAY}, "fill the --cycle"),
        (at(MONTHS), SNAPSHOTS | {"cycle": Years(1), "until": DAY}, "do not fit"),
        (
            at(MONTHS[:12]),
            SNAPSHOTS | {"cycle": 365 * DAY, "until": 1000 * DAY},
            "drifts.* --cycle 1y",
        ),
        (at(MONTHS[:12]), SNAPSHOTS | {"cycle": 360 * DAY, "until": DAY}, "drifts"),
        ([uniform([1, 2], [0, 1], method="time: mean")], {}, "no time bounds.* --stamped"),
        ([uniform([1, 2, 3], [15, 25, 35], TENS)], {}, "outside its bounds"),
        ([uniform([1, 2], [1, 2], [[0, 1], [0, 2]], "time: mean")], {}, "overlap"),
        ([uniform([1, 2, 3], [5, 15, 25], TENS, "time: sum")], {}, "a sum over 10d"),
        ([forecast()], {}, "when each forecast began"),
    ],
)
def test_times_that_are_unclear_or_incomplete_are_refused(datasets, options, message, tmp_path):
    refused(message, run_file(), datasets, tmp_path, **options)


def test_series_in_two_calendars_are_refused_in_a_run_with_no_start(tmp_path):
    data = [uniform([0, 1], [0, 1], calendar="noleap"), uniform([0, 1], [0, 1])]
    data[1] = data[1].rename(x="y")
    refused("noleap calendar", run_file('["x", "y"]', start=""), data, tmp_path)


def test_a_forecast_is_put_when_it_is_valid(tmp_path):
    data = forecast(valid_time=("time", [0, 1], {"units": "days since 2030-01-01"}))
    assert values_at([0, 1], [data], tmp_path) == [0, 1]


@pytest.mark.parametrize(
    ("days", "since"),
    [
        (np.float32(65744 + np.arange(24) / 24), "1850-01-01"),
        (np.round(np.arange(24) / 24, 4), "2030-01-01"),
        (np.round(np.arange(24) / 24, 2), "2030-01-01"),
        (np.float32(np.round(np.arange(24) / 24, 3)), "2030-01-01"),
    ],
    ids=["32 bits", "four decimals", "two decimals", "both"],
)
def test_rounded_times_are_the_hours_that_they_mean(days, since, tmp_path):
    data, hours = [uniform(np.arange(24), days, since=since)], np.arange(24)
    assert values_at(hours / 24, data, tmp_path, "hold") == list(hours)


def test_times_too_coarse_to_tell_are_refused(tmp_path):
    data = uniform(np.arange(9), np.float32(65744 + np.arange(9) / 96 + 0.003), since="1850-01-01")
    refused("64 bits", run_file(), [data], tmp_path)


def test_records_and_files_may_come_in_any_order_and_bounds_in_their_own_units(tmp_path):
    late = uniform([25, 15], [30, 20], 24 * np.array(TENS[:0:-1]), "time: mean")
    late.time_bnds.attrs["units"] = "hours since 2030-01-01"
    data = [late.transpose("nv", ...), uniform([5], [10], TENS[:1], "time: mean")]
    assert values_at([5, 12, 25], data, tmp_path) == [5, 12, 25]


def test_a_file_for_each_time_may_have_no_time_dimension(tmp_path):
    data = uniform([0, 8], [0, 2])
    assert values_at([1], [data.isel(time=1), data.isel(time=0)], tmp_path) == [4]


def test_classes_and_bearings_are_not_interpolated_as_amounts(tmp_path):
    classes = uniform([1, 3], [0, 2], attrs={"flag_meanings": "sea land ice"})
    assert values_at([1], [classes], tmp_path) == [1]
    wind = uniform(
        [350, 30], [0, 2], attrs={"standard_name": "wind_from_direction"}, units="degree"
    )
    assert values_at([1], [wind], tmp_path) == [10]


def test_a_climatology_keeps_its_seasons_through_leap_years(start_run, tmp_path):
    data = [uniform(np.arange(1, 366), np.arange(365), method=POINT, since="1981-01-01")]
    refused("off by 12 d", run_file(), data, tmp_path, cycle=365 * DAY, until=DAY)
    options = "--cycle", "1y", "--until", "1460d"
    with forced(
        start_run(run_file(every="365d")), saved(data, tmp_path), grid_of(1), *options
    ) as get:
        assert [get(n * 365 * DAY)["x"][0, 0] for n in range(5)] == pytest.approx(
            [1, 1, 1, 365, 365]
        )


@pytest.mark.parametrize(
    ("since", "calendar", "count", "start", "expected"),
    [
        ("1981", "standard", 365, "2032", [1, 59, 59.5, 60, 365]),
        ("0001", "noleap", 365, "2032", [1, 59, 59.5, 60, 365]),
        ("1980", "standard", 366, "2032", [1, 59, 60, 61, 366]),
        ("1980", "standard", 366, "2030", [1, 59, 61, 62, 1]),
        ("1981", "standard", 365, "0001", [1, 59, 60, 61, 1]),
    ],
)
def test_each_record_returns_on_its_date(since, calendar, count, start, expected, tmp_path):
    days = np.arange(count)
    data = [uniform(days + 1, days, method=POINT, since=f"{since}-01-01", calendar=calendar)]
    got = values_at([0, 58, 59, 60, 365], data, tmp_path, cycle=Years(1), start=f"{start}-01-01")
    assert got == expected


def test_monthly_means_of_a_leap_year_are_held_for_their_months(tmp_path):
    ends = MONTHS + (MONTHS > 31)
    bounds = np.column_stack([ends[:-1], ends[1:]])
    data = [uniform(np.arange(1, 13), ends[1:], bounds, "time: mean", since="2000-01-01")]
    days = np.arange(0, 1500, 3)
    months = [date.month for date in cftime.num2date(days, "days since 2030-01-01")]
    assert values_at(days, data, tmp_path, "hold", Years(1)) == months


def test_a_cycle_in_days_serves_where_it_does_not_drift(start_run, tmp_path):
    data = uniform(
        np.arange(1, 366), np.arange(365), method=POINT, since="1981-01-01", calendar="noleap"
    )
    run = start_run(run_file(more='run.calendar = "noleap"'))
    with forced(
        run, saved([data], tmp_path), grid_of(1), "--cycle", "365d", "--until", "1d"
    ) as get:
        assert get(0)["x"][0, 0] == pytest.approx(1)
