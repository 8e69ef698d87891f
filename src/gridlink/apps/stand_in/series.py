"""One field's records across files, and its value at any model time."""

import re
import warnings
from bisect import bisect_right
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache
from itertools import pairwise
from pathlib import Path
from typing import Any, Literal

import cftime
import numpy as np
from numpy.typing import NDArray

from gridlink.apps.dates import time_units
from gridlink.client.stored_field import GridCheck, StoredField
from gridlink.config.spec import FieldSpec, RunSpec
from gridlink.config.wording import suggestion
from gridlink.errors import ConfigError
from gridlink.grids.files.coordinates import bounds_of
from gridlink.grids.files.netcdf import File, open_file

Between = Literal["linear", "hold"]

_TIME_UNITS = re.compile(
    r"(\w+) since ([-+]?\d+-\d+-\d+)(?:-00-00-00)?"
    r"(?:[t_ ](\d\d?)(?::(\d\d?)(?::(\d\d?(?:\.\d*)?))?)?)? ?(?:z|utc|gmt)?"
    r"(?: ?([-+ ])(\d\d?)(?::(\d\d?)|(\d\d))?)?(?: utc)?"
    r"(?: \((?:standard|\w*gregorian|julian|\w*leap|\d+_day)\))?"
)


@dataclass(frozen=True)
class Record:
    """Times are in seconds. Without bounds in the file, `begin` and `end` equal `time`."""

    time: int
    begin: int
    end: int
    field: StoredField
    number: int


def files_with(variable: str, paths: Sequence[Path]) -> list[Path]:
    names: dict[Path, list[str]] = {}
    for path in paths:
        with open_file(path) as file:
            names[path] = file.names
    if found := [path for path in names if variable in names[path]]:
        return found
    others = dict.fromkeys(name for listed in names.values() for name in listed)
    raise ConfigError(
        f'No file has a variable "{variable}". {suggestion(variable, others)} '
        "Name another with --variable FIELD=VARIABLE."
    )


def find_records(
    run: RunSpec, paths: Sequence[Path], variable: str, spec: FieldSpec, grid: GridCheck
) -> list[Record]:
    """In order of time, which is counted from the run's start, or from 1970 if it has none."""
    records = []
    for path in files_with(variable, paths):
        with open_file(path) as file:
            field = StoredField(file, variable, spec, grid)
            if field.time_dimension:
                times = _times(run, file, _time_coordinate(file, field))
                records += [Record(t, a, b, field, n) for n, (t, a, b) in enumerate(times)]
            else:
                records.append(Record(0, 0, 0, field, 0))
    records.sort(key=lambda record: record.time)
    for one, other in pairwise(records):
        if one.time == other.time or not one.field.time_dimension or not other.field.time_dimension:
            raise ConfigError(
                f'"{variable}" has two records for one time: number {one.number} of '
                f"{one.field.path} and number {other.number} of {other.field.path}."
            )
        if one.begin < one.end < other.begin - (one.end - one.begin) // 2:
            raise ConfigError(
                f'"{variable}" has a gap between record {one.number} of {one.field.path} and '
                f"record {other.number} of {other.field.path}. Is a file left out?"
            )
    return records


def _time_coordinate(file: File, field: StoredField) -> str:
    """The dimension's own, or else an auxiliary one, such as NEMO's time_centered."""
    axis = field.time_dimension
    for name in (axis, *file.text(field.variable, "coordinates").split()):
        if (
            name in file
            and file.dimensions(name) == (axis,)
            and " since " in file.text(name, "units").lower()
        ):
            return name
    raise file.error(f'"{axis}" needs a coordinate with units like "days since 2030-01-01".')


def _times(run: RunSpec, file: File, name: str) -> list[list[int]]:
    """The time, begin and end of each record."""
    stamps = file.numbers(name)
    seasons = file.text(name, "climatology")
    bounds = seasons if seasons in file else bounds_of(file, name)
    ends = np.sort(file.numbers(bounds)) if bounds else np.stack([stamps, stamps], axis=-1)
    if ends.shape != (stamps.size, 2) or np.isnan(stamps).any() or np.isnan(ends).any():
        raise file.error(f'"{name}" must have a value, and any bounds two, for each record.')
    stated = file.text(name, "calendar").lower()
    calendar = stated or run.calendar
    try:
        times, units = np.column_stack([stamps, ends]), _in_full(file.text(name, "units"))
        dates = cftime.num2date(times, units, calendar)
        if run.start:
            _check_calendar(run, file, calendar, dates.min())
        if run.start and not stated:
            with suppress(ValueError):  # Its reference date is not one of the standard calendar.
                _check_default(file, name, dates, cftime.num2date(times, units, "standard"))
        with warnings.catch_warnings(action="ignore", category=cftime.CFWarning):  # of year -1
            if seasons in file:
                dates = np.array([_in_one_year(*record) for record in dates])
            seconds = cftime.date2num(dates, time_units(run), calendar)
    except (ValueError, OverflowError) as error:
        raise file.error(f'cannot read "{name}" as dates: {error}') from None
    return list(np.rint(seconds).astype(int).tolist())


def _in_one_year(time: Any, begin: Any, end: Any) -> tuple[Any, Any, Any]:
    """A climatology's bounds begin in its first year and end in its last."""
    years = [time.year - 1 or (0 if time.has_year_zero else -1), time.year, time.year + 1]
    begin = max(date for date in _anniversaries(begin, years) if date <= time)
    return time, begin, min(date for date in _anniversaries(end, years) if date > begin)


def _anniversaries(date: Any, years: list[int]) -> list[Any]:
    """Those of 29 February may be on the 28th."""
    months = [date.replace(year=year, day=1) for year in years]
    return [month.replace(day=min(date.day, month.daysinmonth)) for month in months]


def _in_full(units: str) -> str:
    """cftime silently drops an hour with no minutes, and a time zone with no sign."""
    match = _TIME_UNITS.fullmatch(" ".join(units.lower().split()))
    if not match:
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
            "or change `calendar` under [run]."
        )


class Series:
    """`origin` is the records' time at model time 0. With `cycle`, they repeat at that period."""

    def __init__(
        self, records: list[Record], cells: NDArray[Any], origin: int, between: Between, cycle: int
    ) -> None:
        self._origin, self._between, self._cycle = origin, between, cycle
        self._marks = [record.time if between == "linear" else record.begin for record in records]
        self._read = lru_cache(2)(lambda n: records[n].field.read(records[n].number, cells))
        self.variable = records[0].field.variable
        self.span: tuple[int, int] | None = None
        """The first and last model time that it covers; None if it covers all."""
        if cycle and self._marks[-1] - self._marks[0] >= cycle:
            raise ConfigError(f'The records of "{self.variable}" do not fit into one --cycle.')
        if records[0].field.time_dimension and not cycle:
            self.span = records[0].begin - origin, records[-1].end - origin

    def at(self, t: int) -> "np.ma.MaskedArray[Any, Any]":
        """A cell is invalid if it is missing from a record that is used."""
        marks, t = self._marks, t + self._origin
        if self._cycle:
            t = marks[0] + (t - marks[0]) % self._cycle
        before = max(bisect_right(marks, t) - 1, 0)
        after = (before + 1) % len(marks)
        values = self._read(before)
        if self._between == "linear" and t > marks[before] and (after or self._cycle):
            gap = marks[after] - marks[before] + (0 if after else self._cycle)
            values = values + (self._read(after) - values) * ((t - marks[before]) / gap)
        return np.ma.MaskedArray(values, np.isnan(values))
