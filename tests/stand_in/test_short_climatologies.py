"""Climatologies of one or two cycles, and daily ones, with the dates that CDO gives them."""

import numpy as np
import pytest

from gridlink.forcing import Years
from tests.support.stand_in.cdo import yseasmean
from tests.support.stand_in.datasets import MONTHS, days, uniform
from tests.support.stand_in.dates import opened, put
from tests.support.stand_in.forced import DAY, refused, run_file


def two_years(first, method):
    firsts = days(np.datetime64(f"{first}-01") + np.arange(25))
    bounds = ((firsts[1:] + firsts[:-1]) / 2).reshape(2, 12).T
    return uniform(np.arange(12), bounds[:, 1], bounds, method, since="2000-01-01")


@pytest.mark.parametrize("split", [False, True])
@pytest.mark.parametrize("method", ["", "time: mean"])
@pytest.mark.parametrize("first", [2001, 2003, 2004])
def test_the_months_of_two_years_stay_in_season(first, method, split, tmp_path):
    data = two_years(first, method)
    files = [data.isel(time=[n]) for n in range(12)] if split else [data]
    data, middles = opened(files, tmp_path, cycle=Years(1)), (MONTHS[1:] + MONTHS[:12]) / 2
    got = [data.at("out", round(day * DAY))["x"].mean() for day in middles]
    assert got == pytest.approx(np.arange(12), abs=0.03)


def test_they_need_a_cycle(tmp_path):
    refused("all begin within 1y", run_file(), [two_years(2001, "time: mean")], tmp_path, until=0)


def test_the_hours_of_two_days_stay_in_place(tmp_path):
    hours = (np.arange(24) + 0.5) / 24
    data = uniform(np.arange(24), hours + 1, np.column_stack([hours, hours + 1]), "time: mean")
    assert put(opened([data], tmp_path, cycle=DAY), hours) == list(range(24))


@pytest.mark.parametrize("method", ["", "time: point"])
@pytest.mark.parametrize("history", ["", "cdo ymonmean days.nc months.nc"])
def test_the_months_of_one_year_stand_at_their_middles(history, method, tmp_path):
    bounds = np.column_stack([MONTHS[:12], MONTHS[1:] - (not history)])
    data = uniform(bounds.mean(axis=1), MONTHS[1:] - 1, bounds, method, since="2001-01-01")
    files = [data.assign_attrs(history=history)]
    if history:
        refused("--stamped x=", run_file(), files, tmp_path, cycle=Years(1), until=0)
    data = opened(files, tmp_path, cycle=Years(1), stamped="end" if history else None)
    assert put(data, [100, 150, 200]) == [100, 150, 200]


@pytest.mark.parametrize("half", [0, 0.5], ids=["no bounds", "bounds"])
@pytest.mark.parametrize("split", [False, True])
def test_29_february_may_be_dated_in_an_earlier_year(half, split, tmp_path):
    firsts, lasts = (
        np.insert(days(np.datetime64(f"{year}-01-01") + np.arange(365)), 59, days(leap)) + 0.5
        for year, leap in ((2001, np.datetime64("2004-02-29")), (2010, np.datetime64("2008-02-29")))
    )
    bounds = np.column_stack([firsts - half, lasts + half]) if half else None
    data = uniform(np.arange(366), lasts, bounds, "time: mean", since="2000-01-01")
    files = [data.isel(time=part) for part in np.split(np.arange(366), [31, 60] if split else 1)]
    data = opened(files, tmp_path, run_file(start="2032-01-01"), cycle=Years(1))
    assert put(data, np.arange(366) + 0.5) == list(range(366))


def test_seasons_of_snapshots_are_refused_in_a_file_each(tmp_path):
    data = yseasmean([58, 150, 242, 333], "time: point")
    files = [data.isel(time=[n]) for n in range(4)]
    refused("--stamped", run_file(), files, tmp_path, cycle=Years(1), until=0)


@pytest.mark.parametrize("cycle", [0, Years(1)])
@pytest.mark.parametrize("method", ["", "time: point"])
@pytest.mark.parametrize(
    ("step", "history"),
    [
        (2, "cdo selday,1/31/2 all.nc x.nc"),
        (1, "cdo ymonsub all.nc -ymonmean all.nc x.nc"),
        (1, "cdo -sub all.nc -ydaymean all.nc x.nc"),
        (1, "ncdiff all.nc ymonmean.nc x.nc"),
    ],
)
def test_snapshots_stay_at_the_ends_of_their_bounds(step, history, method, cycle, tmp_path):
    ends = np.arange(1, 365, step)
    data = uniform(ends, ends, np.column_stack([ends - 1, ends]), method, since="2001-01-01")
    files, text = [data.assign_attrs(history=history)], run_file(start="2001-01-02")
    options = {"cycle": cycle, "max_gap": 3 * DAY, "until": 0}
    if "mean" in history or not method:
        refused("--stamped x=instant", text, files, tmp_path, **options)
        options["stamped_by_variable"] = {"x": "instant"}
    data = opened(files, tmp_path, text, **options)
    assert put(data, [0, 2, 4]) == [1, 3, 5]


def test_a_series_of_two_years_is_no_climatology_whatever_its_history(tmp_path):
    ends = np.arange(730)
    data = uniform(ends, ends, np.column_stack([ends - 1, ends]), "time: point")
    data = opened([data.assign_attrs(history="cdo merge x.nc ymonmean.nc y.nc")], tmp_path)
    assert put(data, [0, 2, 4]) == [0, 2, 4]


@pytest.mark.parametrize(("operator", "ends"), [("ymon", MONTHS), ("yday", np.arange(366))])
def test_means_without_bounds_are_not_taken_for_their_last_snapshots(operator, ends, tmp_path):
    data = uniform((ends[1:] + ends[:-1]) / 2, ends[1:] - 1 / 24, since="2001-01-01")
    files = [data.assign_attrs(history=f"cdo setyear,2001 -{operator}mean hours.nc mean.nc")]
    refused("--stamped", run_file(), files, tmp_path, cycle=Years(1), until=0)
    data = opened(files, tmp_path, cycle=Years(1), stamped="end")
    assert data.at("out", 200 * DAY)["x"].mean() == pytest.approx(200, abs=0.05)


def test_monthly_means_of_weekly_snapshots_stand_for_their_months(tmp_path):
    firsts = MONTHS[:13]
    data = uniform((firsts[1:] + firsts[:-1]) / 2, (firsts[1:] - 1) // 7 * 7, since="2001-01-01")
    files = [data.assign_attrs(history="cdo setyear,2001 -ymonmean weeks.nc mean.nc")]
    refused("--stamped x=", run_file(), files, tmp_path, cycle=Years(1), until=0)
    assert put(opened(files, tmp_path, cycle=Years(1), stamped="end"), [200]) == [200]


@pytest.mark.parametrize(("operator", "dates"), [("ymon", MONTHS[:12] + 15), ("yday", range(365))])
def test_a_climatology_of_one_snapshot_a_month_or_day_keeps_its_dates(operator, dates, tmp_path):
    data = uniform(dates, dates, since="2001-01-01").assign_attrs(history=f"cdo {operator}mean a b")
    if stamped := None if operator == "ymon" else "instant":  # A month's is at its middle.
        refused("--stamped x=", run_file(), [data], tmp_path, cycle=Years(1), until=0)
    assert put(opened([data], tmp_path, cycle=Years(1), stamped=stamped), [200]) == [200]


@pytest.mark.parametrize(("stamped", "day"), [("instant", 31), ("start", 45), ("end", 15.5)])
def test_months_that_are_dated_on_the_first_and_say_no_more_are_asked_about(stamped, day, tmp_path):
    files = [uniform(range(1, 13), MONTHS[:12], method="", since="2001-01-01")]
    refused("snapshots or means", run_file(), files, tmp_path, cycle=Years(1), until=0)
    assert put(opened(files, tmp_path, cycle=Years(1), stamped=stamped), [day]) == [2]
