"""The days of CF's calendars, counted in integers so that no year is too late.

A *month number* is twelve times the year, plus the months of that year that have passed.
"""

import re
from collections.abc import Sequence
from itertools import accumulate
from typing import Any, Literal, get_args

Calendar = Literal[
    "standard", "gregorian", "proleptic_gregorian", "julian",
    "noleap", "365_day", "all_leap", "366_day", "360_day",
]  # fmt: skip
CALENDARS: tuple[Calendar, ...] = get_args(Calendar)
WITHOUT_YEAR_0 = ("standard", "gregorian", "julian")
DAY = 86400

_FROM_MARCH = (0, *accumulate((31, 30, 31, 30, 31, 31, 30, 31, 30, 31, 31)))
_REFORM = 12 * 1582 + 9
"""In the standard calendar, the 4th of this month is Julian, and is followed by the 15th."""


def day_number(calendar: str, month: int, day: int) -> int:
    """Days since a fixed day. For a day that the month lacks, the last before it that it has."""
    if calendar in ("standard", "gregorian"):
        calendar = "julian" if (month, day) < (_REFORM, 15) else "proleptic_gregorian"
        day = min(day, 4) if (month, calendar) == (_REFORM, "julian") else day
    return min(_first_day(calendar, month) + day, _first_day(calendar, month + 1)) - 1


def month_and_day(calendar: str, number: int) -> tuple[int, int]:
    """The reverse of `day_number`."""
    month = 0
    while left := (number - day_number(calendar, month, 1)) // 31:
        month += left
    month += day_number(calendar, month + 1, 1) <= number
    return month, next(d for d in range(1, 32) if day_number(calendar, month, d) == number)


def _first_day(calendar: str, month: int) -> int:
    if calendar == "360_day":
        return 30 * month
    years, months = divmod(month - 2, 12)  # A year that begins in March ends with its leap day.
    leap_days = {
        "proleptic_gregorian": years // 4 - years // 100 + years // 400 + 2,
        "julian": years // 4,
        "all_leap": years,
        "366_day": years,
    }
    return 365 * years + leap_days.get(calendar, 0) + _FROM_MARCH[months]


def date_at(start: str, calendar: str, t: int) -> Any:
    """The cftime date so many seconds after `start`, which is `YYYY-MM-DD hh:mm:ss`."""
    import cftime

    kind: Any = type(cftime.num2date(0, "days since 2000-01-01", calendar))
    return kind(*_parts_at(start, calendar, t))


def date_text(start: str, calendar: str, t: int) -> str:
    """The same date as `2030-01-02 06:00`. It has seconds only if those are not 0."""
    year, month, day, hour, minute, second = _parts_at(start, calendar, t)
    text = f"{'-' * (year < 0)}{abs(year):04}-{month:02}-{day:02} {hour:02}:{minute:02}"
    return f"{text}:{second:02}" if second else text


def _parts_at(start: str, calendar: str, t: int) -> tuple[int, ...]:
    days, seconds = divmod(_seconds(calendar, *parts_of(start)) + int(t), DAY)
    month, day = month_and_day(calendar, days)
    year = month // 12 - (month < 12 and calendar in WITHOUT_YEAR_0)
    return year, month % 12 + 1, day, seconds // 3600, seconds // 60 % 60, seconds % 60


def time_at(start: str, calendar: str, date: Sequence[int]) -> int:
    """The reverse of `date_at`, for a date's `timetuple()`."""
    return _seconds(calendar, *date[:6]) - _seconds(calendar, *parts_of(start))


def parts_of(date: str) -> list[int]:
    return [int(part) for part in re.findall(r"\d+", date)]


def _seconds(calendar: str, *date: int) -> int:
    year, month, day, hour, minute, second = date
    year += year < 0 and calendar in WITHOUT_YEAR_0
    days = day_number(calendar, 12 * year + month - 1, day)
    return DAY * days + 3600 * hour + 60 * minute + second
