"""Records that repeat: at a fixed period, or in calendar years."""

import re
import warnings
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import timedelta
from functools import lru_cache
from itertools import groupby
from typing import Any

import cftime

from gridlink.config.quantities import model_duration
from gridlink.config.spec import RunSpec
from gridlink.config.times.calendars import date_at, time_at
from gridlink.dates import DAY, UNDATED_START, time_units
from gridlink.errors import ConfigError
from gridlink.forcing.time_axis import UNDATED

Marks = tuple[Sequence[int], Sequence[int]]
"""Ascending times, and the number of the record at each."""


@dataclass(frozen=True)
class Years:
    count: int


def parse_cycle(text: str) -> int | Years:
    match = re.fullmatch(r"p?([1-9]\d{0,3}) ?(y|yrs?|years?)", text.strip().lower())
    return Years(int(match[1])) if match else model_duration(text)


class FixedCycle:
    def __init__(self, marks: list[int], period: int) -> None:
        self._first, self._period = marks[0], period
        self._marks = [*marks, marks[0] + period], [*range(len(marks)), 0]

    def around(self, t: int) -> tuple[int, Marks]:
        """The time, and marks on either side of it."""
        return self._first + (t - self._first) % self._period, self._marks

    def length_from(self, time: int) -> int:
        return self._period


class YearlyCycle:
    """Each record returns on its date. One for a day that a year lacks is left out or moved.

    A day that the records' own year lacks repeats the daily cycle of the day before.
    """

    def __init__(self, marks: list[int], years: Years, calendar: str, run: RunSpec) -> None:
        """`marks` count from 1970 in their own calendar, as does a run with no start."""
        self._years, self._own_calendar = years.count, calendar
        self._clock = (run.start, run.calendar) if run.start else (UNDATED_START, calendar)
        with any_year():
            self._dates = cftime.num2date(marks, time_units(UNDATED), calendar)
        self._laps = lru_cache(2)(self._three_laps)

    def around(self, t: int) -> tuple[int, Marks]:
        """The time, and marks on either side of it."""
        year = _counted_year(date_at(*self._clock, t))
        return t, self._laps((year - _counted_year(self._dates[0])) // self._years)

    def length_from(self, time: int) -> int:
        with any_year():
            date = cftime.num2date(time, time_units(UNDATED), self._own_calendar)
            return int((_moved(date, self._years, self._own_calendar) - date).total_seconds())

    def _three_laps(self, lap: int) -> Marks:
        dates: list[Any] = []
        numbers = []
        with any_year():
            for years in range((lap - 1) * self._years, (lap + 2) * self._years, self._years):
                for number, date in self._lap(years):
                    if not dates or date > dates[-1]:
                        dates.append(date)
                        numbers.append(number)
            return [time_at(*self._clock, date.timetuple()) for date in dates], numbers

    def _lap(self, years: int) -> Iterator[tuple[int, Any]]:
        for _, group in groupby(enumerate(self._dates), lambda each: each[1].toordinal()):
            numbers, originals = zip(*group, strict=True)
            dates = [_moved(original, years, self._clock[1]) for original in originals]
            repeats = len(dates) > 1 and originals[0].day == originals[0].daysinmonth
            for days in range(1 + repeats * (dates[0].daysinmonth - dates[0].day)):
                yield from zip(numbers, (date + timedelta(days) for date in dates), strict=True)


def refuse_drift(run: RunSpec, period: int, first: int, last: int) -> None:
    """A period of about a year is meant as one. `first` is the first record's model time."""
    years = round(period / DAY / 365)
    has_seasons = run.start or (_names_a_calendar(run) and last >= period)
    if not (has_seasons and years and 360 * years <= period / DAY <= 366 * years):
        return
    begin, end = -first // period, (last - first) // period + 1
    with any_year():
        date = cftime.num2date(first, time_units(run), run.calendar)
        for lap in (*range(begin, end)[:10], end):
            drift = (_moved(date, lap * years, run.calendar) - date).total_seconds() - lap * period
            if drift:
                raise ConfigError(
                    f"a --cycle of {period / DAY:g} days drifts against the years of the "
                    f"{run.calendar} calendar: in this run the seasons would be off by "
                    f"{abs(drift) / DAY:g} d. Give --cycle {years}y."
                )


def refuse_other_years(run: RunSpec, calendar: str, origin: int, last: int) -> None:
    """With no start, years are the files'. `origin` is their time at model time 0."""
    if run.start or not _names_a_calendar(run) or calendar == _canonical(run.calendar):
        return
    with any_year():
        theirs = cftime.num2date(origin, time_units(UNDATED), calendar)
        ours = _moved(theirs, 0, run.calendar)
        for day in range(last // DAY + 1):
            if (theirs + timedelta(day)).day != (ours + timedelta(day)).day:
                raise ConfigError(
                    f"the files' calendar is {calendar}, but the run's is {run.calendar}, so their "
                    f"seasons would drift from day {day}. Convert the files, or give a new run a "
                    "`start`."
                )


def _names_a_calendar(run: RunSpec) -> bool:
    """The Gregorian one is the default, which says nothing in a run with no start."""
    return _canonical(run.calendar) not in ("standard", "proleptic_gregorian")


def _canonical(calendar: str) -> str:
    return str(cftime.datetime(2000, 1, 1, calendar=calendar).calendar)


def _counted_year(date: Any) -> int:
    return int(date.year + (date.year < 0 and not date.has_year_zero))


def _moved(date: Any, years: int, calendar: str) -> Any:
    """The same day and time in another year; the month's last day if it has no such."""
    year = _counted_year(date) + years
    year -= year <= 0 and not cftime.datetime(1, 1, 1, calendar=calendar).has_year_zero
    clock = date.hour, date.minute, date.second
    month = cftime.datetime(year, date.month, 1, *clock, calendar=calendar)
    return month + (min(date.day, month.daysinmonth) - 1) * timedelta(days=1)


def any_year() -> Any:
    """cftime warns of the year before 1, which a cycle's first lap may need."""
    return warnings.catch_warnings(action="ignore", category=cftime.CFWarning)
