"""The dates that a put's arrays carry, held to the times of the puts."""

from pathlib import Path
from typing import TYPE_CHECKING, Any

from gridlink.client.frame_axes import FRAME_TIME
from gridlink.client.model_time import model_time
from gridlink.client.putting.date_notes import DateNotes, Dates
from gridlink.config.spec import RunSpec
from gridlink.config.times.calendars import date_at
from gridlink.errors import UsageError

if TYPE_CHECKING:
    import xarray

_DAY = 86400
_YEAR = 365 * _DAY
_UNEVEN = 5 * _DAY
"""Records this far apart follow the calendar, so one may last longer than the one before it."""
_MOST_LONGER = 3 * _DAY
"""By a quarter, but by no more than March is longer than February."""


class DateCheck:
    """A date that never moves may be left over from the model's first state, and says nothing.

    One that moves is that of a record, which may lie as far from its put as from the record before
    it. So it may be held until the next is due, or be dated at either end of its interval. It may
    also be a climatology's, of another year.

    But if every put so far, and at least two, had its own time as its date, an earlier date means
    that the model's file has ended, or lacks a record.
    """

    def __init__(self, run: RunSpec, notes: Path | None = None) -> None:
        """With `notes`, the check goes on from where the rank's earlier processes left it."""
        self._run, self._notes = run, DateNotes(notes)
        self._known: dict[str, Dates] = {}
        """By output and field."""

    def save(self) -> None:
        """Keep the dates that have moved. Any other may differ in the next job, and say nothing."""
        self._notes.add({key: dates for key, dates in self._known.items() if any(dates.spacings)})

    def check(self, output: str, name: str, array: "xarray.DataArray", t: int, every: int) -> None:
        dates = [c for c in ("valid_time", "time", "time_counter") if c in array.coords]
        if not (self._run.start and dates) or (date := array.coords[dates[0]]).ndim:
            return
        if date.dtype.kind not in "MO" or date.attrs.get("long_name") == FRAME_TIME:
            return
        try:
            stamp = model_time(self._run, date.values[()])
        except UsageError:
            return  # A climatology's, in another calendar.
        key = f"{output}.{name}"
        known = self._known.get(key) or self._notes.before(key, t, every)
        known = known or Dates(t, every, stamp, (0, 0, 0), on_time_since=t)
        step, spacing = abs(stamp - known.stamp), _spacing(*known.spacings)
        allowed = step or spacing
        if not step and spacing >= _UNEVEN:
            allowed += min(spacing // 4, _MOST_LONGER)
        since = known.on_time_since
        if t > known.put + every:  # A put between them had no date.
            since = None
        lags = stamp < t and (not step or t - stamp < _YEAR // 2)  # Or a climatology begins again.
        is_stale = lags and since is not None and since < known.put
        if is_stale or (allowed and not self._is_near(stamp, t, max(allowed, every))):
            raise UsageError(
                f'field "{name}" is dated {self._date(stamp)}, but this put is at {self._date(t)}. '
                "Select the record of that time, and check that its file reaches so far. If this "
                f'record is meant, as where records get sparser, use .drop_vars("{dates[0]}").'
            )
        spacings = known.spacings
        if step and (step < _YEAR // 2 or not spacing):
            spacings = *spacings[1:], step
        self._known[key] = Dates(t, every, stamp, spacings, since if stamp == t else None)

    def _is_near(self, stamp: int, t: int, allowed: int) -> bool:
        if abs(stamp - t) < _YEAR // 2:
            return abs(stamp - t) <= allowed
        one, other = (self._date(time) for time in (stamp, t))
        apart = abs(one.dayofyr - other.dayofyr) * _DAY
        year = 360 * _DAY if one.calendar == "360_day" else _YEAR
        return bool(min(apart, year - apart) <= allowed + _DAY)

    def _date(self, t: int) -> Any:
        return date_at(self._run.start, self._run.calendar, t)


def _spacing(first: int, second: int, last: int) -> int:
    """A new year may cut one interval short, and an extra record splits one in two."""
    return first if second + last == first else max(second, last)
