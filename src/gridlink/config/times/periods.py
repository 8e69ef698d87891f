"""When something is due. A period is a number of seconds, or of the calendar's months.

Time 0 is due, and has the *ordinal* 0. With either kind of period, `t + period`, `t - period` and
`3 * period` mean what they say, and `t % period` is the time since the last due time. For a fixed
period those are plain integer arithmetic. All else is a function of this file.
"""

import math
from collections.abc import Iterable, Iterator
from functools import lru_cache
from typing import Annotated

from msgspec import Meta, Struct

from gridlink.config.times.calendars import DAY, Calendar, day_number, month_and_day

LONGEST = 1 << 48
"""Seconds: about nine million years. Sums of a few durations then fit 64 bits."""
MOST_MONTHS = LONGEST // (31 * DAY)


class Origin(Struct, frozen=True, array_like=True, cache_hash=True):
    """The date of time 0."""

    calendar: Calendar
    month: Annotated[int, Meta(ge=0, le=MOST_MONTHS)]
    day: Annotated[int, Meta(ge=1, le=31)]


class Months(Struct, frozen=True):
    """A run's months begin on the day and at the hour of its start, or on a shorter one's last day.

    A time that is moved by months stays as far into its month, and never spills into the next. So
    times keep their order, and only a month's beginning becomes one.
    """

    months: Annotated[int, Meta(ge=1, le=MOST_MONTHS)]
    origin: Origin

    def __radd__(self, t: int) -> int:
        month = _month_of(self.origin, t // DAY)
        moved = _beginning(self.origin, month + self.months) + t - _beginning(self.origin, month)
        return min(moved, _beginning(self.origin, month + self.months + 1) - 1)

    def __rsub__(self, t: int) -> int:
        return t + -1 * self

    def __rmod__(self, t: int) -> int:
        return t - nth(self, ordinal(self, t))

    def __mul__(self, factor: int) -> "Months":
        return Months(factor * self.months, self.origin)

    __rmul__ = __mul__

    def __str__(self) -> str:
        count, unit = (self.months, "month") if self.months % 12 else (self.months // 12, "year")
        return f"{count}{unit}{'s' * (count != 1)}"


Duration = Annotated[int, Meta(ge=0, le=LONGEST)]
Period = Annotated[int, Meta(ge=1, le=LONGEST)] | Months
Interval = Duration | Months
"""A period, or 0 for none."""


def ordinal(period: Period, t: int) -> int:
    """Of the last due time at or before `t`."""
    if isinstance(period, int):
        return t // period
    return _month_of(period.origin, t // DAY) // period.months


def nth(period: Period, n: int) -> int:
    """The due time with this ordinal."""
    if isinstance(period, int):
        return n * period
    return _beginning(period.origin, n * period.months)


def next_due(period: Period, t: int) -> int:
    """The first due time after `t`."""
    return nth(period, ordinal(period, t) + 1)


def round_up(period: Period, t: int) -> int:
    """The first due time at or after `t`."""
    return next_due(period, t - 1)


def count_due(period: Period, start: int, stop: int) -> int:
    """From `start` up to, but without, `stop`. Negative if they are the other way round."""
    return ordinal(period, stop - 1) - ordinal(period, start - 1)


class DueTimes:
    """From `start` up to, but without, `stop`."""

    def __init__(self, period: Period, start: int, stop: int) -> None:
        self._period, self.start, self.stop = period, round_up(period, start), stop

    def __len__(self) -> int:
        return max(0, count_due(self._period, self.start, self.stop))

    def __contains__(self, t: int) -> bool:
        return self.start <= t < self.stop and not t % self._period

    def __iter__(self) -> Iterator[int]:
        return (self.start + n * self._period for n in range(len(self)))


def due_times(period: Period, start: int, stop: int) -> range | DueTimes:
    if isinstance(period, int):
        return range(round_up(period, start), stop, period)
    return DueTimes(period, start, stop)


def longest(period: Interval) -> int:
    """Seconds that no one period exceeds."""
    return period if isinstance(period, int) else 31 * DAY * period.months


def most_periods(period: Period, within: Interval) -> int:
    """The most due times that a stretch of this length can have."""
    if isinstance(period, Months) and isinstance(within, int):
        return -(-within // (28 * DAY * period.months))
    return -(-longest(within) // longest(period))


def divides(period: Period, other: Interval) -> bool:
    """Whether it is due whenever the other is."""
    if isinstance(other, int):
        return not other or (isinstance(period, int) and not other % period)
    if isinstance(period, int):
        return not _greatest_divisor(other) % period
    return not other.months % period.months


def common_period(periods: Iterable[Period]) -> Interval:
    """That at which all are due. 0 if they meet irregularly, as weeks and months do."""
    given = set(periods)
    fixed = math.lcm(*(each for each in given if isinstance(each, int)))
    if not (monthly := [each for each in given if isinstance(each, Months)]):
        return fixed
    common = Months(math.lcm(*(each.months for each in monthly)), monthly[0].origin)
    return common if divides(fixed, common) else 0


@lru_cache(64)
def _greatest_divisor(period: Months) -> int:
    return math.gcd(*(nth(period, n) for n in range(4801)))  # Leap years repeat in 4800 months.


@lru_cache(4096)
def _beginning(origin: Origin, month: int) -> int:
    days = [day_number(origin.calendar, origin.month + n, origin.day) for n in (0, month)]
    return DAY * (days[1] - days[0])


@lru_cache(4096)
def _month_of(origin: Origin, day: int) -> int:
    number = day_number(origin.calendar, origin.month, origin.day) + int(day)
    month = month_and_day(origin.calendar, number)[0] - origin.month
    return month - (_beginning(origin, month) > DAY * int(day))
