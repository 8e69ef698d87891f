"""Climatologies, stamps and calendars as real tools write them."""

import cftime
import numpy as np
import pytest

from gridlink import ConfigError
from gridlink.forcing import Years
from tests.support.netcdf_files import dataset
from tests.support.stand_in.datasets import MONTHS, POINT, uniform
from tests.support.stand_in.dates import opened, put
from tests.support.stand_in.forced import DAY, refused, run_file, saved

MEAN = "time: mean"


def ymonmean(last, calendar, bounded=True):
    """Of the years from 1981. Without bounds to go by, they run from stamp to stamp."""

    def days(year, month, day):
        date = cftime.datetime(year + month // 12, month % 12 + 1, day, calendar=calendar)
        return cftime.date2num(date, "days since 1981-01-01")

    stamps = [days(last, m, 16) for m in range(12)]
    bounds = [[days(1981, m, 1), days(last, m + 1, 1)] for m in range(12)]
    if not bounded:
        bounds = [[days(1981, m, 16), days(last, m, 16)] for m in range(12)]
    return uniform(np.arange(1, 13), stamps, bounds, MEAN, since="1981-01-01", calendar=calendar)


@pytest.mark.parametrize("calendar", ["standard", "noleap", "360_day"])
@pytest.mark.parametrize(("last", "bounded"), [(1982, True), (2010, True), (2010, False)])
def test_a_climatology_with_ordinary_bounds_is_in_season(calendar, last, bounded, tmp_path):
    data = opened([ymonmean(last, calendar, bounded)], tmp_path, cycle=Years(1), between="hold")
    assert put(data, MONTHS[:12]) == list(range(1, 13))
    assert put(data, MONTHS[1:] - 0.1) == list(range(1, 13))


def test_a_climatology_may_have_a_file_for_each_month_and_a_cycle_in_days(tmp_path):
    files = [ymonmean(2010, "noleap").isel(time=[m]) for m in range(12)]
    data = opened(files, tmp_path, run_file(more='run.calendar = "noleap"'), cycle=365 * DAY)
    assert put(data, [15.5, 105, 196.5]) == [1, 4, 7]


@pytest.mark.parametrize("split", [False, True])
def test_a_climatology_that_is_not_repeated_is_refused(split, tmp_path):
    whole = ymonmean(2010, "standard")
    files = [whole.isel(time=[m]) for m in range(12)] if split else [whole]
    refused("--cycle 1y", run_file(start="2000-01-01"), files, tmp_path)


def test_running_means_are_no_climatology(tmp_path):
    days = np.arange(5) * 30
    data = opened([uniform(days, days, np.add.outer(days, [-400, 400]), MEAN)], tmp_path)
    assert put(data, [45]) == [45]


@pytest.mark.parametrize("attribute", ["climatology", "bounds"])
@pytest.mark.parametrize("days", [2, 30, 730])
def test_a_mean_day_keeps_its_hours(attribute, days, tmp_path):
    begins = np.arange(8) / 8
    bounds = np.column_stack([begins, begins + days - 7 / 8])
    data = uniform(np.arange(8), begins + 1 / 16, bounds, f"{MEAN} within days {MEAN} over days")
    data.time.attrs[attribute] = "time_bnds"
    assert put(opened([data], tmp_path, cycle=DAY), begins + 1 / 16) == list(range(8))


def mean_and_unlabelled():
    unlabelled = uniform([1, 2, 3], [1, 2, 3], method="").rename(x="y")
    return uniform([0.5, 1.5, 2.5], [1, 2, 3], method=MEAN), unlabelled


def test_stamped_leaves_the_snapshots_beside_a_mean(tmp_path):
    mean, unlabelled = (
        each.assign_coords(time=each.time.copy(data=each.time / 4))
        for each in mean_and_unlabelled()
    )
    text = run_file('["x", "y"]', "6h", start="2030-01-01 06:00")
    data = opened([mean.merge(unlabelled)], tmp_path, text, stamped="end")
    assert put(data, [0, 0.25]) == [1, 2]
    assert put(data, [0, 0.25], "y") == [1, 2]


def test_stamped_is_refused_where_another_file_may_hold_means_or_snapshots(tmp_path):
    text = run_file('["x", "y"]', start="2030-01-02")
    refused("whether it is a mean", text, mean_and_unlabelled(), tmp_path, stamped="end")


def test_stamped_says_that_records_with_only_bounds_are_means(tmp_path):
    data = uniform([0.5, 1.5, 2.5], [1, 2, 3], [[0, 1], [1, 2], [2, 3]])
    assert put(opened([data], tmp_path, stamped="end"), [1, 2]) == [1, 2]


@pytest.mark.parametrize(("step", "count"), [(30, 24), (30, 3), (28, 13), (91, 9), (365, 9)])
@pytest.mark.parametrize("stamped", ["start", "end"])
def test_means_of_a_fixed_length_are_not_moved_onto_months(step, count, stamped, tmp_path):
    n = np.arange(count)
    data = uniform(n, (n + (stamped == "end")) * step, method=MEAN)
    days = np.arange(count * step)
    assert put(opened([data], tmp_path, stamped=stamped, between="hold"), days) == [*days // step]


@pytest.mark.parametrize(
    ("calendar", "days", "own"),
    [("noleap", 365, "standard"), ("360_day", 360, "standard"), ("noleap", 365, "360_day")],
)
def test_every_day_of_a_repeated_year_has_its_daily_cycle(calendar, days, own, tmp_path):
    sun, times = [0, 500, 800, 100], np.arange(4 * 366) / 4
    file = uniform(
        sun * days, times[: 4 * days], method=POINT, since="1990-01-01", calendar=calendar
    )
    text = run_file(start="2032-01-01", more=f'run.calendar = "{own}"')
    assert put(opened([file], tmp_path, text, cycle=Years(1)), times[:400]) == sun * 100


def xios(instants):
    data = uniform([1, 2, 3], [0.5, 1.5, 2.5], [[0, 1], [1, 2], [2, 3]], "time: point")
    return data.assign_coords(time_instant=("time", instants, data.time.attrs))


def test_a_snapshot_is_dated_by_its_own_coordinate(tmp_path):
    data = opened([xios([1, 2, 3])], tmp_path, run_file(start="2030-01-02"))
    assert put(data, [0, 1.5]) == [1, 2.5]


def test_two_time_coordinates_that_are_far_apart_are_refused(tmp_path):
    refused("more than a record apart", run_file(), [xios([31, 32, 33])], tmp_path)


@pytest.mark.parametrize("clock", [" 0600", "T0600", " 060000", " 0700 +0100", " 07:00 0100"])
def test_a_clock_needs_no_colon(clock, tmp_path):
    data = uniform([-18, 6, 30], [-1, 0, 1], since=f"2030-01-01{clock}")
    assert put(opened([data], tmp_path), [0, 0.5]) == [0, 12]


def test_a_clock_of_three_digits_is_refused(tmp_path):
    refused("as dates", run_file(), [uniform([0, 1], [0, 1], since="2030-01-01 600")], tmp_path)


@pytest.mark.parametrize("days", [[0, 1, 2, 3, 5, 7, 9], [0, 3, 6, 9, 10, 11]])
def test_files_left_out_are_no_new_frequency(days, tmp_path):
    refused("has a gap", run_file(), [uniform([0], [day]) for day in days], tmp_path)


@pytest.mark.parametrize("calendars", [(p := ("standard", "proleptic_gregorian")), p[::-1]])
def test_a_run_that_starts_before_1582_counts_in_its_own_calendar(calendars, tmp_path):
    ours, theirs = calendars
    text = run_file(start="0001-01-01", more=f'run.calendar = "{ours}"\nrun.begin = "2030-01-10"')
    day = cftime.date2num(cftime.datetime(2030, 1, 10, calendar=ours), "days since 0001-01-01")
    file = uniform(np.arange(1, 21), np.arange(20), calendar=theirs)
    assert put(opened([file], tmp_path, text, until=int(day) * DAY), [day]) == [10]


def test_a_yearly_cycle_in_two_calendars_is_refused(tmp_path):
    files = [
        uniform(np.zeros(6), days + 14, since="2001-01-01", calendar=calendar)
        for days, calendar in ((MONTHS[:6], "standard"), (MONTHS[6:12], "noleap"))
    ]
    refused("noleap.* Convert one", run_file(), files, tmp_path, cycle=Years(1), until=0)


def test_files_need_only_reach_their_own_outputs_last_put(tmp_path):
    text = run_file(more='run.end = "4d"') + 'outputs.often = { every = "1h", fields = ["y"] }'
    data = opened([uniform([0, 1, 2, 3], [0, 1, 2, 3])], tmp_path, text, until=None)
    assert put(data, [3]) == [3]


def test_a_file_may_grow_during_the_run_but_its_records_may_not_move(tmp_path):
    data = opened([uniform([0, 1, 2], [0, 1, 2])], tmp_path)
    saved([uniform([0, 1, 2, 3], [0, 1, 2, 3])], tmp_path)
    assert put(data, [1]) == [1]
    saved([uniform([1, 2, 3], [1, 2, 3])], tmp_path)
    with pytest.raises(ConfigError, match="has changed"):
        put(data, [2])


@pytest.mark.parametrize("split", [False, True])
@pytest.mark.parametrize(
    ("hours", "gap"),
    [([*range(0, 384, 48), 384, 408, 432], 48), ([*range(0, 12, 3), *range(12, 60, 6)], 6)],
    ids=["at the start", "at a forecast's spacing"],
)
def test_every_second_record_is_made_up_only_on_request(hours, gap, split, tmp_path):
    data = uniform(hours, np.array(hours) / 24)
    files = [data.isel(time=[n]) for n in range(len(hours))] if split else [data]
    refused("has a gap.*--max-gap", run_file(), files, tmp_path)
    assert put(opened(files, tmp_path, max_gap=gap * 3600), [0.625]) == [15]


def test_a_file_that_says_it_is_a_forecast_may_halve_its_frequency(tmp_path):
    hours = np.array([*range(0, 12, 3), *range(12, 60, 6)])
    labels = {"standard_name": "forecast_reference_time", "units": "days since 2030-01-01"}
    data = uniform(hours, hours / 24).assign_coords(reftime=((), 0, labels))
    assert put(opened([data], tmp_path), [0.625]) == [15]


@pytest.mark.parametrize(
    ("calendar", "cycle", "message"),
    [("standard", Years(1), "the run's is 360_day"), ("noleap", 365 * DAY, "drifts against")],
)
def test_without_a_start_seasons_do_not_drift_in_the_runs_calendar(
    calendar, cycle, message, tmp_path
):
    text = run_file(start="", more='run.calendar = "360_day"')
    data = uniform(range(12), MONTHS[:12], method=POINT, calendar=calendar)
    refused(message, text, [data], tmp_path, cycle=cycle, until=3600 * DAY)


@pytest.mark.parametrize(
    ("start", "own", "files", "year"),
    [
        ("1970-01-01", "360_day", "standard", 360),
        ("", "360_day", "360_day", 360),
        ("", "365_day", "noleap", 365),
        ("", "standard", "360_day", 360),
    ],
)
def test_january_returns_in_a_calendar_that_is_not_in_doubt(start, own, files, year, tmp_path):
    text = run_file(start=start, more=f'run.calendar = "{own}"')
    data = opened([ymonmean(2010, files)], tmp_path, text, cycle=Years(1), between="hold")
    assert put(data, [15, 30 * year + 15]) == [1, 1]


def test_a_constant_may_be_in_each_file_if_it_is_the_same(tmp_path):
    one, other = np.full((2, 2, 4), 280.0)
    one[0, 0], other[0, 0], other[1, 3] = np.nan, np.nan, 281
    assert opened([dataset(one)] * 3, tmp_path).at("out", 0)["x"].mean() == 280
    unlike = [dataset(one), dataset(one), dataset(other)]
    refused("two records for one time", run_file(), unlike, tmp_path, until=0)


@pytest.mark.parametrize(
    ("own", "cycle", "days"), [("noleap", Years(1), 2 * 365 + 59), ("360_day", 365 * DAY, 365)]
)
def test_a_run_is_not_refused_until_its_seasons_would_drift(own, cycle, days, tmp_path):
    text = run_file(start="", more=f'run.calendar = "{own}"')
    data = [uniform(range(1, 13), MONTHS[:12], method=POINT)]
    assert put(opened(data, tmp_path, text, cycle=cycle, until=days * DAY - 1), [31]) == [2]
    refused("drift", text, data, tmp_path, cycle=cycle, until=days * DAY)
