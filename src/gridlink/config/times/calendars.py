"""The days of CF's calendars, counted in integers so that no year is too late.

A *month number* is twelve times the year, plus the months of that year that have passed.
"""

from itertools import accumulate
from typing import Literal, get_args

Calendar = Literal[
    "standard", "gregorian", "proleptic_gregorian", "julian",
    "noleap", "365_day", "all_leap", "366_day", "360_day",
]  # fmt: skip
CALENDARS: tuple[Calendar, ...] = get_args(Calendar)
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
