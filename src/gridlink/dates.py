"""Public: model time as dates and as text."""

from functools import partial
from typing import Any

from gridlink.config.dated_messages import with_dates as with_dates
from gridlink.config.spec import RunSpec
from gridlink.config.times.calendars import date_at, date_text, time_at

DAY = 86400
UNDATED_START = "1970-01-01 00:00:00"
"""Stands for model time 0 in the files of a run that has no `start`."""


def time_units(run: RunSpec) -> str:
    return f"seconds since {run.start or UNDATED_START}"


def date_of(run: RunSpec, t: int) -> Any:
    """The cftime date of a model time, in the run's calendar."""
    return date_at(run.start or UNDATED_START, run.calendar, t)


def month_around(run: RunSpec, t: int) -> tuple[int, int]:
    """The model times at which the month that holds `t` begins and ends."""
    date, time = date_of(run, t), partial(time_at, run.start or UNDATED_START, run.calendar)
    return time((date.year, date.month, 1, 0, 0, 0)), time((date.year, date.month + 1, 1, 0, 0, 0))


def year_seconds(run: RunSpec) -> float:
    days = {"360_day": 360, "noleap": 365, "365_day": 365, "all_leap": 366, "366_day": 366}
    return days.get(run.calendar, 365.25) * DAY


def time_label(run: RunSpec, t: int) -> str:
    """`2030-01-02 06:00`, or `day 1, 06:00` if the run has no start date."""
    text = date_text(run.start or UNDATED_START, run.calendar, t)
    return text if run.start else f"day {t // DAY}, {text.partition(' ')[2]}"
