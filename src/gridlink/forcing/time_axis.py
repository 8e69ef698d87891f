"""The dates of one variable's records in one file."""

import re
import warnings
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import cftime
import numpy as np

from gridlink.client.offline.stored_field import StoredField
from gridlink.config.spec import RunSpec
from gridlink.dates import DAY, time_units
from gridlink.forcing.cell_methods import is_snapshot_by_default, over_its_bounds, time_methods
from gridlink.forcing.history import History, history_of
from gridlink.grids.arrays import Floats, Ints
from gridlink.grids.files.coordinates import bounds_of
from gridlink.grids.files.netcdf import File

_TIME_UNITS = re.compile(
    r"(\w+) since ([-+]?\d+-\d\d?-\d\d?)(?:-00-00-00)?"
    r"(?:[t_ ](\d\d?)(?::(\d\d?)(?::(\d\d?(?:\.\d*)?))?)?)? ?(?:z|utc|gmt)?"
    r"(?: ?([-+ ])(\d\d?)(?::(\d\d?)|(\d\d))?)?(?: utc)?"
    r"(?: \((?:standard|\w*gregorian|julian|\w*leap|\d+_day)\))?"
)
_PACKED_CLOCK = re.compile(r"(since [-+]?\d+-\d+-\d+[t_ ])(\d\d)(\d\d)(\d\d)?(?!\d)")
_ROUND_TIMES = (DAY, 3600, 1800, 900, 600, 300, 60, 10)
UNDATED = RunSpec(components={})


@dataclass(frozen=True)
class TimeAxis:
    """Times are seconds from the run's start, or from 1970 if it has none."""

    stamps: Ints
    bounds: Ints | None
    method: str
    """What `cell_methods` says of time, such as "point" or "mean"; or empty."""
    calendar: str
    is_climatology: bool = False
    """Whether the file says so. Its bounds then span all the years or days that went into it."""
    within_days: str = ""
    """The method within each day, if `method` is one over days."""
    is_unlabelled: bool = False
    """Nothing in the file says whether it has means or snapshots."""
    is_doubtful: bool = False
    """It may be a climatology, and does not say whether it has means or snapshots."""
    history: History = History()  # noqa: RUF009 - it is frozen


def read_axis(run: RunSpec, file: File, variable: str, name: str, yearly: bool) -> TimeAxis:
    """`name` is the coordinate. If the records repeat `yearly`, their calendar may be any."""
    _refuse_forecast(file, variable, name)
    stamps = file.numbers(name).reshape(-1)
    seasons = file.text(name, "climatology")
    bounds = seasons if seasons in file else bounds_of(file, name)
    ends = _bounds(file, name, bounds) if bounds else np.stack([stamps, stamps], axis=-1)
    if ends.shape != (stamps.size, 2) or np.isnan(stamps).any() or np.isnan(ends).any():
        raise file.error(f'"{name}" must have a value, and any bounds two, for each record.')
    stated = file.text(name, "calendar").lower()
    if file.attribute(name, "month_lengths") is not None:
        raise file.error(f'"{name}" has a calendar of its own month_lengths. Convert the file.')
    calendar = stated or run.calendar
    try:
        with warnings.catch_warnings(action="ignore", category=cftime.CFWarning):  # of year -1
            units = _in_full(file.text(name, "units"))
            own = file.text(bounds, "units") if bounds else ""
            parts = (stamps[:, None], units), (ends, _in_full(own) if " since " in own else units)
            dates = np.hstack([_dates(*part, calendar) for part in parts])
            if run.start and not yearly:
                _check_calendar(run, file, calendar, dates.min())
            if run.start and not stated:
                with suppress(ValueError):  # Its reference date is not in the standard calendar.
                    standard = np.hstack([_dates(*part, "standard") for part in parts])
                    _check_default(file, name, dates, standard)
            seconds = cftime.date2num(dates, time_units(UNDATED), calendar)
            calendar = dates[0, 0].calendar
            if run.start and not yearly:  # The two may differ before 1582, where a run may start.
                epoch = cftime.datetime(1970, 1, 1, calendar=run.calendar)
                seconds = seconds + cftime.date2num(epoch, time_units(run), run.calendar)
                calendar = epoch.calendar
            seconds = np.rint(seconds).astype(np.int64)
    except (ValueError, OverflowError) as error:
        raise file.error(f'cannot read "{name}" as dates: {error}') from None
    has_bounds, methods = (seconds[:, 1] < seconds[:, 2]).any(), time_methods(file, variable, name)
    method, labels = over_its_bounds(methods), file.text(variable, "cell_methods").lower()
    is_unlabelled = not (method or is_snapshot_by_default(file, variable, name))
    history = history_of(file, variable, is_series=len(seconds) > 1)
    is_point = method == "point" or (
        not method and file.text(variable, "GRIB_stepType") == "instant"
    )
    if (
        has_bounds
        and history.is_plain_sum
        and history.may_have_summed(file.text(variable, "units"))
    ):
        method = "sum"
    elif has_bounds and is_point and history.has_only_statistics and not _are_amid(seconds):
        method = "mean"
    return TimeAxis(
        seconds[:, 0],
        seconds[:, 1:] if has_bounds else None,
        method,
        calendar,
        is_climatology=seasons in file,
        within_days=methods[0] if methods and re.search("(within|over) days", labels) else "",
        is_unlabelled=is_unlabelled,
        history=history,
    )


def _are_amid(seconds: Ints) -> bool:
    """Whether each stamp, in the first column, lies near the middle of the bounds after it.

    A mean that CDO dated amid its snapshots stays there: their own bounds may all lie to one side.
    """
    stamps, bounds = seconds[:, 0], seconds[:, 1:]
    return bool((4 * abs(stamps - bounds.mean(axis=1)) <= np.ptp(bounds, axis=1)).all())


def seconds_at(date: str, calendar: str) -> int:
    """From 1970. Raises ValueError if the calendar has no such date."""
    found = cftime.num2date(0, _in_full(f"seconds since {date}"), calendar)
    return round(float(cftime.date2num(found, time_units(UNDATED), calendar)))


def date_at(seconds: int, calendar: str) -> str:
    return str(cftime.num2date(seconds, time_units(UNDATED), calendar).isoformat())


def own_or_shared(file: File, field: StoredField, own: TimeAxis, shared: TimeAxis) -> TimeAxis:
    """A variable's own time coordinate may date it elsewhere in its dimension's interval."""
    if np.array_equal(own.stamps, shared.stamps):
        return own if shared.bounds is None else shared
    widths = [np.diff(axis.bounds).max() for axis in (own, shared) if axis.bounds is not None]
    if abs(own.stamps - shared.stamps).max() > max([0, *widths, *abs(np.diff(shared.stamps))]):
        raise file.error(
            f'"{field.time_coordinate}" and "{field.shared_time}" give "{field.variable}" dates '
            "more than a record apart. If one of them was shifted, shift the other too."
        )
    return own


def _refuse_forecast(file: File, variable: str, name: str) -> None:
    if file.text(name, "standard_name") != "forecast_reference_time":
        return
    for other in (*file.dimensions(variable), *file.text(variable, "coordinates").split()):
        is_lead = other in file and file.text(other, "standard_name") == "forecast_period"
        if is_lead and file.numbers(other).any():
            raise file.error(
                f'"{name}" is when each forecast began, and "{variable}" is valid "{other}" later. '
                'Give it a coordinate with those dates, whose standard_name is "time".'
            )


def _bounds(file: File, name: str, bounds: str) -> Floats:
    """Shaped (records, 2), if they are sound."""
    ends, own = file.numbers(bounds), file.dimensions(name)
    if own and file.dimensions(bounds)[1:] == own:
        ends = ends.T
    elif own and ends.shape == (file.shape(name)[0] + 1,):  # Ferret's edges
        ends = np.column_stack([ends[:-1], ends[1:]])
    return np.sort(np.atleast_2d(ends))


def _dates(values: Floats, units: str, calendar: str) -> Any:
    """Dates that were rounded, to 32 bits or to a few decimals, get their round times back.

    Otherwise a record that is a second late would be held for a whole step too long.
    """
    dates = cftime.num2date(values, units, calendar)
    zero, one = cftime.num2date([0, 1], units, calendar)
    unit = (one - zero).total_seconds()
    steps = np.diff(np.unique(values)) * unit
    step, error, of_bits = steps.min(initial=np.inf), 0.0, 0.0
    decimals = next((n for n in range(9) if np.allclose(values.round(n), values, 2e-7, 0)), 9)
    if decimals > 2 or (decimals == 2 and steps.max(initial=0) > step + 1):
        error = min(0.5 * 10.0**-decimals * unit, step / 6)
    if (values.astype(np.float32) == values).all():
        of_bits = float(np.spacing(np.float32(abs(values).max()))) * unit / 2
    seconds = cftime.date2num(dates, time_units(UNDATED), calendar)
    for grain in _ROUND_TIMES:
        rounded = np.rint(seconds / grain) * grain
        off = abs(rounded - seconds).max()
        if not off or off <= 1.01 * (error + of_bits) < grain / 3:
            return cftime.num2date(rounded.astype(np.int64), time_units(UNDATED), calendar)
    if of_bits > step / 50:
        raise ValueError(
            f"in 32 bits they are only known to {of_bits:.0f} s. Write them in 64 bits, or since a "
            "nearer date."
        )
    return dates


def _in_full(units: str) -> str:
    """cftime silently drops an hour with no minutes, and a time zone with no sign."""
    text = " ".join(units.lower().split())
    text = _PACKED_CLOCK.sub(lambda m: m[1] + ":".join(m.groups("00")[1:]), text)
    match = _TIME_UNITS.fullmatch(text)
    # Only after a clock is a number with no sign a time zone.
    if not match or (match[6] == " " and not match[3]) or int(match[7] or 0) > 14:
        raise ValueError(f'"{units}" is not like "days since 2030-01-01 06:00:00 +01:00".')
    unit, date, hour, minute, second, sign, hours, minutes, packed = match.groups("")
    zone = f"{sign.strip() or '+'}{hours:0>2}:{minutes or packed:0>2}"
    return f"{unit} since {date} {hour:0>2}:{minute:0>2}:{second.rstrip('.'):0>2} {zone}"


def _check_default(file: File, name: str, ours: Any, standard: Any) -> None:
    """CF takes no calendar for the standard one, but the file's writer may have meant the run's."""
    for one, other in zip(ours.flat, standard.flat, strict=True):
        if str(one) != str(other):
            raise file.error(
                f'"{name}" names no calendar, so one of its dates is {other} by CF\'s default but '
                f"{one} in the run's. Give it a calendar attribute."
            )


def _check_calendar(run: RunSpec, file: File, calendar: str, earliest: Any) -> None:
    both = {cftime.datetime(2000, 1, 1, calendar=c).calendar for c in (calendar, run.calendar)}
    if len(both) > 1 and not (both == {"standard", "proleptic_gregorian"} and earliest.year > 1582):
        raise file.error(
            f"its calendar is {calendar}, but the run's is {run.calendar}. Convert the file, "
            "or change `calendar` under [run]. A climatology may be repeated with --cycle 1y."
        )
