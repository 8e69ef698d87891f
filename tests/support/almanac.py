"""Due times and windows, from a walk through the days of cftime, with no code of Gridlink."""

import re
from datetime import timedelta
from functools import cache

import cftime

DAY = 86400
CALENDARS = ("standard", "proleptic_gregorian", "julian", "noleap", "all_leap", "360_day")
STARTS = ("2000-01-01", "2099-11-15 06:00", "2003-12-30", "1999-10-31")
_REACH = 12 * 366


def starts_in(calendar):
    return STARTS[:-1] if calendar == "360_day" else STARTS


@cache
def month_beginnings(start, calendar):
    """By the number of the month, from some years before the start to some after."""
    first, found = cftime.datetime(*map(int, re.findall(r"\d+", start)), calendar=calendar), {}
    for day in range(-_REACH, _REACH):
        if (date := first + timedelta(days=day)).day <= first.day:
            found[12 * (date.year - first.year) + date.month - first.month] = day * DAY
    return found


def _parts(text):
    """Its months, and its seconds."""
    count, unit = re.fullmatch(r"(\d+)(month|year|d|h|)s?", str(text)).groups()
    months, seconds = {"month": 1, "year": 12}, {"d": DAY, "h": 3600, "": 1}
    return int(count) * months.get(unit, 0), int(count) * seconds.get(unit, 0)


class Almanac:
    """Periods and lags are the run file's text."""

    def __init__(self, start, calendar):
        self.months = month_beginnings(start, calendar)
        self._numbers = {t: number for number, t in self.months.items()}

    def due(self, period, start, stop):
        months, seconds = _parts(period)
        if seconds:
            return [*range(start + -start % seconds, stop, seconds)]
        return [t for n, t in self.months.items() if n % months == 0 and start <= t < stop]

    def before(self, t, period, times=1):
        months, seconds = _parts(period)
        return self.months[self._numbers[t] - times * months] if months else t - times * seconds

    def window(self, t, period, every, lag, reduce):
        """The weight of each put in the read at `t`. `period` is the output's."""
        last = self.before(t, lag)
        if reduce == "instant":
            return {last: 1}
        puts = self.due(period, self.before(self.before(t, every), lag) + 1, last + 1)
        if reduce != "mean" or not _parts(period)[0]:
            return dict.fromkeys(puts, 1)
        side = -1 if _parts(lag) == _parts(period) else 1
        return {s: abs(s - self.before(s, period, side)) // DAY for s in puts}
