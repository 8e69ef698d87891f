"""Months and years in the run file, against cftime's days."""

from datetime import timedelta

import cftime
import msgspec
import pytest

from gridlink.client.model_time import model_time
from gridlink.config import quantities
from gridlink.config.coupling import inputs_of
from gridlink.config.cuts import cut_period
from gridlink.config.runfile import parse
from gridlink.config.spec import RunSpec
from gridlink.config.times.calendars import date_at, day_number, month_and_day
from gridlink.config.times.periods import count_due, due_times, next_due, nth, ordinal, round_up
from gridlink.dates import month_around, time_label
from gridlink.errors import ConfigError
from tests.support.almanac import CALENDARS, DAY, Almanac, starts_in

DATES = [(start, calendar) for calendar in CALENDARS for start in starts_in(calendar)]
DATES += [("1582-08-10", "standard"), ("1582-10-31", "standard")]


def run_of(period="1d", read="", start="2000-01-01", calendar="standard", sea="", air=""):
    return parse(f"""
[run]
{f'start = "{start}"' if start else ""}
calendar = "{calendar}"
[components.sea]
ranks = 1
outputs.out = {{ every = "{period}", fields = ["x"] }}
{sea}
[components.air]
ranks = 1
inputs.sea = {{ {read if "merge" in read else f'from = "sea.out" {read}'} }}
{air}
""")


@pytest.mark.parametrize("calendar", [*CALENDARS, "gregorian", "365_day", "366_day"])
def test_days_are_numbered_as_cftime_counts_them(calendar):
    first, base = cftime.datetime(1, 1, 1, calendar=calendar), day_number(calendar, 12, 1)
    for days in [*range(0, 900_000, 997), *range(577_700, 577_800), 400_000_000]:
        date = first + timedelta(days=days)
        named = 12 * date.year + date.month - 1, date.day
        assert day_number(calendar, *named) == base + days
        assert month_and_day(calendar, base + days) == named


@pytest.mark.parametrize(("start", "calendar"), DATES)
@pytest.mark.parametrize("text", ["1month", "3months", "1year", "5d"])
def test_due_times_and_their_ordinals(start, calendar, text):
    period = run_of(text, "", start, calendar).components["sea"].outputs["out"].every
    times = Almanac(start, calendar).due(text, 0, 2000 * DAY)
    assert list(due_times(period, -1, 2000 * DAY)) == times
    for n, t in enumerate(times[:-1]):
        later = times[n + 1]
        assert (nth(period, n), ordinal(period, t), ordinal(period, later - 1)) == (t, n, n)
        assert next_due(period, t) == round_up(period, t + 1) == t + period == later
        assert (later - period, t % period, (later - 1) % period) == (t, 0, later - 1 - t)
        assert count_due(period, 0, t + 1) == n + 1


@pytest.mark.parametrize(("start", "calendar"), DATES)
@pytest.mark.parametrize("reduce", ["instant", "mean"])
def test_windows(start, calendar, reduce):
    almanac, stop = Almanac(start, calendar), 1200 * DAY
    for period, every, lag in [
        ("12h", "1month", "0"),
        ("1d", "1year", "1d"),
        ("1d", "1month", "45d"),
        ("1d", "2months", "1month"),
        ("1month", "1month", "1month"),
        ("3months", "1year", "6months"),
    ]:
        keys = f', every = "{every}", lag = "{lag}", reduce = "{reduce}"'
        coupling = inputs_of(run_of(period, keys, start, calendar).components, "air")["sea"]
        windows = {
            t: list(almanac.window(t, period, every, lag, reduce))
            for t in almanac.due(every, 0, 2 * stop)
        }
        reads = {s: t for t, puts in windows.items() if puts[0] >= 0 for s in puts}
        assert all(coupling.window(t) == (puts[0], puts[-1]) for t, puts in windows.items())
        assert list(coupling.initial_reads) == [t for t in windows if windows[t][0] < 0]
        for s in almanac.due(period, 0, stop):
            assert coupling.read_of(s) == reads.get(s)
        for s in range(0, 400 * DAY, DAY):
            assert coupling.first_from(s) == next(t for t in windows if windows[t][0] >= s)
            forgotten = next(t for t in windows if windows[t][-1] >= s and windows[t][0] >= 0)
            assert coupling.first_forgotten(s) == forgotten


@pytest.mark.parametrize(
    ("text", "meant"),
    [("1 month", "1month"), ("P1M", "1month"), ("12mo", "1year"), ("1.5 Years", "18months")],
)
def test_spellings(text, meant):
    run = run_of(text)
    assert str(run.components["sea"].outputs["out"].every) == meant
    assert msgspec.json.decode(msgspec.json.encode(run), type=RunSpec) == run


def test_cuts_are_where_all_checkpoints_meet():
    def cuts(sea, air, calendar="standard"):
        sea, air = (f'checkpoint_every = "{each}"' for each in (sea, air))
        return str(cut_period(run_of(sea=sea, air=air, calendar=calendar)))

    assert cuts("2months", "3months") == "6months"
    assert cuts("12h", "1month") == cuts("10d", "1month", "360_day") == "1month"
    assert cuts("5d", "1year", "noleap") == "1year"
    with pytest.raises(ConfigError, match=r"sea.checkpoint_every: .*air's 1year.*divides a day"):
        cuts("5d", "1year")


@pytest.mark.parametrize(
    ("given", "remedy"),
    [
        ({"period": "1month", "start": ""}, "Set start"),
        ({"period": "0.5month"}, "whole number of months"),
        ({"period": "0month"}, "at least one second"),
        ({"period": "5d", "read": ', every = "1month"'}, "a period that divides a day"),
        ({"period": "1month", "read": ', every = "365d"'}, 'Use "1month", "2months"'),
        ({"period": "1month", "read": ', lag = "6h"'}, 'Use "1month"'),
        ({"period": "5months", "read": ', every = "1year"'}, 'Use "5months"'),
        ({"read": ', lag = "1month"'}, "Give the lag in days"),
        (
            {
                "read": 'every = "1month", merge.a = { from = "sea.out", lag = "30d" }, '
                'merge.b = { from = "sea.out", lag = "1month" }'
            },
            "both in days",
        ),
        (
            {
                "read": ', every = "1month", lag = "70d", max_behind = 1',
                "sea": 'inputs.air = "air.out"',
                "air": 'outputs.out = { every = "1d", fields = ["x"] }',
            },
            "Raise max_behind to 3",
        ),
    ],
)
def test_refusals(given, remedy):
    with pytest.raises(ConfigError, match=remedy):
        run_of(**given)


@pytest.mark.parametrize("calendar", CALENDARS)
@pytest.mark.parametrize("start", ["0001-01-01 00:00:00", "1582-09-30 06:00:07"])
def test_dates_are_those_of_cftime_and_go_on_where_its_counting_ends(start, calendar):
    for t in (0, 5 * DAY, 10**9, 10**11 + 1, 9 * 10**12):
        assert date_at(start, calendar, t) == cftime.num2date(t, f"seconds since {start}", calendar)
    run = RunSpec(components={}, start=start, calendar=calendar)
    for t in (4 * DAY, 10**13 + 7, 10**14):
        date = date_at(start, calendar, t)
        assert date + timedelta(days=400) == date_at(start, calendar, t + 400 * DAY)
        assert model_time(run, date) == t
        assert quantities.model_time(time_label(run, t), start, calendar) == t
        first, last = month_around(run, t)
        assert first <= t < last
        assert {date_at(start, calendar, each).timetuple()[2:6] for each in (first, last)} == {
            (1, 0, 0, 0)
        }
