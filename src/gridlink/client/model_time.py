"""Dates and durations as model time. cftime is not imported until it is used."""

import datetime
import operator
from typing import Any

import numpy as np

from gridlink.config.spec import RunSpec
from gridlink.config.times.calendars import date_at, time_at
from gridlink.config.times.periods import Period
from gridlink.errors import UsageError

_SECOND = np.timedelta64(1, "s")


def model_time(run: RunSpec, t: Any) -> int:
    """Whole seconds from the run's start, for an integer, a timedelta or a date."""
    if hasattr(t, "dtype") and getattr(t, "shape", None) == ():
        t = np.asarray(t)[()]  # such as one element of an xarray time axis
    if isinstance(t, datetime.timedelta):
        return _whole_seconds(t)
    if isinstance(t, np.timedelta64):
        if np.isnat(t) or np.datetime_data(t.dtype)[0] in ("Y", "M", "generic") or t % _SECOND:
            raise _not_whole(t)
        return int(t // _SECOND)
    if isinstance(t, np.datetime64):
        if np.isnat(t) or t != t.astype("datetime64[s]"):
            raise _not_whole(t)
        given, t = t, t.astype("datetime64[s]").item()
        if isinstance(t, int):
            raise UsageError(f"{given} is outside the years 1 to 9999. Give it as a cftime date.")
    if isinstance(t, datetime.date) or hasattr(t, "calendar"):
        return time_at(run.start, run.calendar, _in_calendar(run, t).timetuple())
    if isinstance(t, int | np.integer) and not isinstance(t, bool):
        return operator.index(t)
    raise _not_whole(t)


def step_of(run: RunSpec, given: Any) -> Period:
    """For an integer, a timedelta or a period as the run file has them."""
    from gridlink.config.quantities import interval, origin_of

    origin = origin_of(run.start, run.calendar)
    try:
        step = interval(given, origin) if isinstance(given, str) else model_time(run, given)
    except ValueError as error:
        raise UsageError(str(error)) from None
    if isinstance(step, int) and step <= 0:
        raise UsageError(f"a step must be at least one second, not {given!r}.")
    return step


def _in_calendar(run: RunSpec, date: Any) -> Any:
    import cftime

    if not run.start:
        raise UsageError("a date needs the run's first day: set `start` under [run].")
    calendar = date_at(run.start, run.calendar, 0).calendar
    if getattr(date, "calendar", "") not in ("", calendar):
        raise UsageError(
            f"{date} is in the {date.calendar} calendar, but the run's is {run.calendar}."
        )
    if getattr(date, "tzinfo", None):
        date = date.astimezone(datetime.UTC)
    clock: dict[str, Any] = {
        part: getattr(date, part, 0) for part in ("hour", "minute", "second", "microsecond")
    }
    if clock["microsecond"] or getattr(date, "nanosecond", 0):
        raise _not_whole(date)
    try:
        return cftime.datetime(date.year, date.month, date.day, **clock, calendar=calendar)
    except ValueError:
        raise UsageError(f"{date} does not exist in the run's {run.calendar} calendar.") from None


def _whole_seconds(span: datetime.timedelta) -> int:
    seconds, rest = divmod(span, datetime.timedelta(seconds=1))
    if rest:
        raise _not_whole(span)
    return seconds


def _not_whole(t: object) -> UsageError:
    return UsageError(
        f"model time is whole seconds, not {t!r}. Give an integer, a timedelta or a date."
    )
