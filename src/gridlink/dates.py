"""Public: model time as dates and as text."""

from datetime import timedelta
from typing import Any

import cftime

from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError

DAY = 86400
UNDATED_START = "1970-01-01 00:00:00"
"""Stands for model time 0 in the files of a run that has no `start`."""


def time_units(run: RunSpec) -> str:
    return f"seconds since {run.start or UNDATED_START}"


def date_of(run: RunSpec, t: int) -> Any:
    """The cftime date of a model time, in the run's calendar."""
    try:
        return cftime.num2date(t, time_units(run), run.calendar)
    except OverflowError:
        raise ConfigError(
            f"t={t} has no date: dates reach only 292,000 years past the run's start."
        ) from None


def month_around(run: RunSpec, t: int) -> tuple[int, int]:
    """The model times at which the month that holds `t` begins and ends."""
    first = date_of(run, t).replace(day=1, hour=0, minute=0, second=0)
    following = (first + timedelta(days=31)).replace(day=1)  # Some calendars have no year 0.
    begin, end = cftime.date2num([first, following], time_units(run), run.calendar)
    return int(begin), int(end)


def year_seconds(run: RunSpec) -> float:
    days = {"360_day": 360, "noleap": 365, "365_day": 365, "all_leap": 366, "366_day": 366}
    return days.get(run.calendar, 365.25) * DAY


def time_label(run: RunSpec, t: int) -> str:
    """`2030-01-02 06:00`, or `day 1, 06:00` if the run has no start date."""
    date = date_of(run, t)
    clock = date.strftime("%H:%M:%S" if date.second else "%H:%M")
    return f"{date.strftime('%Y-%m-%d')} {clock}" if run.start else f"day {t // DAY}, {clock}"
