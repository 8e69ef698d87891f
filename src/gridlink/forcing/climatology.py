"""A climatology's bounds span all its years or days, but each record stands for a part of one.

CF marks such bounds. CDO writes them as ordinary ones, which are known by lasting a cycle or more.
"""

import re
from collections.abc import Sequence
from dataclasses import replace
from datetime import timedelta
from typing import Any

import cftime
import numpy as np

from gridlink.client.offline.stored_field import StoredField
from gridlink.dates import DAY
from gridlink.errors import ConfigError
from gridlink.forcing.cycle import Years, any_year
from gridlink.forcing.time_axis import TimeAxis
from gridlink.grids.arrays import Ints
from gridlink.grids.files.netcdf import File

_SHORTEST_YEAR = 360 * DAY
_BY_CDO = re.compile(r"\b(y(seas|mon|day|hour)|dhour)(mean|avg|min|max|std|var|pctl)")


def folded(file: File, axis: TimeAxis, units: str, cycle: int | Years, files: int) -> TimeAxis:
    """With each record's bounds in the year or day of its stamp.

    The axis counts in `units`. The series is split into this many `files`.
    """
    records = len(axis.stamps) * files
    is_one_total = records == 1 and axis.method == "sum" and not axis.is_climatology
    if axis.bounds is not None and not is_one_total:
        axis = _in_one_cycle(file, axis, axis.bounds, units, cycle)
    # CDO leaves a mean the cell_methods of its snapshots, so they may be out of date.
    is_by_cdo = axis.method in ("", "point") and _BY_CDO.search(file.text(None, "history"))
    if is_by_cdo and (cycle or np.ptp(axis.stamps) < 366 * DAY):
        return replace(axis, method="", is_doubtful=True)
    return replace(axis, is_doubtful=bool(cycle) and not axis.method)


def _in_one_cycle(
    file: File, axis: TimeAxis, given: Ints, units: str, cycle: int | Years
) -> TimeAxis:
    bounds = given
    years = cycle.count if isinstance(cycle, Years) else cycle // _SHORTEST_YEAR
    period = 0 if isinstance(cycle, Years) or years else cycle
    if axis.is_climatology or years:
        bounds = _by_years(axis, bounds, units, years)
    lengths = np.diff(bounds)
    if axis.is_climatology and axis.within_days and ((lengths - 1) % DAY < DAY // 2).all():
        period = DAY
    # Bounds of two cycles run from stamp to stamp. A running mean is dated inside its own.
    at_an_end = (axis.stamps[:, None] == bounds).any(axis=1, keepdims=True)
    is_folded = (lengths > period) | (at_an_end & np.isin(lengths, (0, period)))
    if period and is_folded.all():
        begins = axis.stamps - (axis.stamps - bounds[:, 0]) % period
        widths = lengths[:, 0] % period
        begins = np.where(widths, begins, axis.stamps)
        bounds = np.column_stack([begins, begins + widths])
        if axis.within_days and period <= DAY:
            axis = replace(axis, method=axis.within_days, within_days="")
    if bounds is not given and 0 < np.count_nonzero(np.diff(bounds)) < len(bounds):
        raise file.error(
            "the time bounds of some records of this climatology span whole cycles, and so do not "
            "say for which part of one they stand. Make it from whole seasons, or correct them."
        )
    if not np.diff(bounds).any():
        return replace(axis, bounds=None)
    if axis.is_climatology:
        return replace(axis, bounds=bounds, method=axis.method or "mean")
    # CDO leaves a climatology the cell_methods of what went into it.
    is_mean = axis.method in ("", "point") and (
        not np.array_equal(bounds, given) or (bool(cycle) and _span_their_snapshots(axis, bounds))
    )
    return replace(axis, bounds=bounds, method="mean" if is_mean else axis.method)


def _span_their_snapshots(axis: TimeAxis, bounds: Ints) -> bool:
    """CDO's bounds run from the first snapshot of a mean to its last, where it is dated.

    A thinned series has gaps too, but each is about as long as a record's bounds, or longer.
    """
    gaps = bounds[1:, 0] - bounds[:-1, 1]
    are_close = len(gaps) and gaps.min() > 0 and 2 * gaps.max() <= np.diff(bounds).min()
    return bool(are_close and (axis.stamps == bounds[:, 1]).all())


def in_their_leap_year(axes: list[TimeAxis], units: str) -> list[TimeAxis]:
    """CDO dates each day in the last year that has it, so 29 February may be years earlier.

    The axes are those of one series' files.
    """
    if len({axis.calendar for axis in axes}) != 1:
        return axes
    stamps, calendar = np.concatenate([axis.stamps for axis in axes]), axes[0].calendar
    if np.ptp(stamps) < 366 * DAY:
        return axes
    with any_year():
        dates = cftime.num2date(stamps, units, calendar)
        is_leap_day = np.array([(date.month, date.day) == (2, 29) for date in dates])
        others = stamps[~is_leap_day]
        if not 0 < len(others) < len(dates) or np.ptp(others) >= 366 * DAY:
            return axes
        year = dates[is_leap_day][0].year
        moved = cftime.date2num([date.replace(year=year) for date in dates], units, calendar)
    ends = np.cumsum([len(axis.stamps) for axis in axes])
    shifts = np.split(np.asarray(np.rint(moved), np.int64) - stamps, ends[:-1])
    return list(map(_shifted, axes, shifts))


def _shifted(axis: TimeAxis, by: Ints) -> TimeAxis:
    bounds = None if axis.bounds is None else axis.bounds + by[:, None]
    return replace(axis, stamps=axis.stamps + by, bounds=bounds)


def _by_years(axis: TimeAxis, bounds: Ints, units: str, years: int) -> Ints:
    if not axis.is_climatology and np.diff(bounds).max() < years * _SHORTEST_YEAR:
        return bounds
    is_monthly = bool((np.diff(np.sort(axis.stamps)) >= 27 * DAY).all())
    with any_year():
        dates = cftime.num2date(np.column_stack([axis.stamps, bounds]), units, axis.calendar)
        for row, (time, begin, end) in zip(dates, dates.tolist(), strict=True):
            if axis.is_climatology:
                brief = _within_a_day(time, begin, end, axis.method == "point" or len(dates) > 1)
                row[:] = brief or _in_one_year(time, begin, end)
            elif end.year >= begin.year + years:
                is_longer = end > _anniversaries(begin, [begin.year + years])[0]
                is_whole = end == _anniversaries(begin, [end.year])[0]
                is_whole |= is_monthly and end == time and _is_leap_shift(begin, end)
                if is_whole and (is_longer or time in (begin, end)):
                    row[:] = time
                elif is_longer:
                    row[:] = _in_one_year(time, begin, end)
        seconds = cftime.date2num(dates[:, 1:], units, axis.calendar)
    return np.asarray(np.rint(seconds), np.int64)


def _is_leap_shift(one: Any, other: Any) -> bool:
    """Whether both are the middle of February, or both its last day, which a leap year moves."""
    if not one.month == other.month == 2 or one.daysinmonth == other.daysinmonth:
        return False
    both = one, other
    return all(14 <= d.day <= 15 for d in both) or all(d.day == d.daysinmonth for d in both)


def refuse_unfolded(field: StoredField, axes: Sequence[TimeAxis]) -> None:
    """Of one series' files. Running means have such bounds too, but are dated at their middles."""
    if not axes or any(axis.bounds is None for axis in axes):
        return
    stamps = np.concatenate([axis.stamps for axis in axes])
    bounds = np.concatenate([axis.bounds for axis in axes])
    begins, lengths = np.unique(bounds[:, 0]), np.diff(bounds)
    if len(begins) < 2 or abs(2 * stamps - bounds.sum(axis=1)).max() <= np.diff(begins).min():
        return
    for shortest, longest, cycle in ((DAY, DAY, "1d"), (_SHORTEST_YEAR, 366 * DAY, "1y")):
        if np.ptp(begins) < longest and shortest <= lengths.min():
            raise ConfigError(
                f"the records of {field} all begin within {cycle} and last as long, as in a "
                f"climatology. Give --cycle {cycle}; or date running means at their middles."
            )


def _within_a_day(time: Any, begin: Any, end: Any, may_be_instant: bool) -> tuple[Any, ...]:
    """As `_in_one_year`, for a record of a day or less. For any other it is empty.

    It keeps its length, since the day after 28 February has no one date.
    """
    length = end - max(date for date in _anniversaries(begin, _years_around(end)) if date <= end)
    begin = _in_one_year(time, begin, end)[1]
    if length > timedelta(1) or not (length or may_be_instant):
        return ()
    if time <= begin + length:
        return time, begin, begin + length
    if (time.month, time.day) == (2, 29):  # Its first year may have had no such day.
        begin = time.replace(hour=0, minute=0, second=0)
        return time, begin, begin + timedelta(1)
    return ()


def _years_around(date: Any) -> list[int]:
    return [date.year - 1 or (0 if date.has_year_zero else -1), date.year, date.year + 1]


def _in_one_year(time: Any, begin: Any, end: Any) -> tuple[Any, Any, Any]:
    """A climatology's bounds begin in its first year and end in its last."""
    years = _years_around(time)
    begin = max(date for date in _anniversaries(begin, years) if date <= time)
    return time, begin, min(date for date in _anniversaries(end, years) if date > begin)


def _anniversaries(date: Any, years: list[int]) -> list[Any]:
    """Those of 29 February may be on the 28th."""
    months = [date.replace(year=year, day=1) for year in years]
    return [month.replace(day=min(date.day, month.daysinmonth)) for month in months]
