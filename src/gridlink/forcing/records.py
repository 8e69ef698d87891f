"""The time for which each record stands, and whether a series of them is whole."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import groupby, pairwise
from typing import Any, Literal

import cftime
import numpy as np

from gridlink.client.offline.stored_field import StoredField
from gridlink.config.times.periods import Period
from gridlink.errors import ConfigError
from gridlink.forcing.cycle import any_year
from gridlink.forcing.history import History
from gridlink.forcing.time_axis import TimeAxis

Stamped = Literal["start", "middle", "end", "instant"]
"""Where in its interval a mean is dated; or that the record is a snapshot."""
Total = Literal["record", "no"] | Period
"""What one value is the total of: its record's interval, nothing, or a period within that."""

_DAY = 86400
_ALIKE = 1.4
"""Steps within this ratio are of one frequency, as months are, or thirds of months."""
_AMID_SNAPSHOTS = (41400, 37800)
"""The mean times of a day's hourly and 3-hourly values. At 09:00, some days of rain end."""
_FORECASTS = (3600, 3 * 3600, 6 * 3600, 12 * 3600, _DAY)
"""The spacings to which forecasts widen."""


@dataclass(frozen=True)
class Record:
    """Times are in seconds. Without bounds, `begin` and `end` equal `time`."""

    time: int
    begin: int
    end: int
    field: StoredField
    number: int
    method: str = ""
    calendar: str = ""
    is_doubtful: bool = False
    within_days: str = ""
    is_unlabelled: bool = False
    history: History = History()  # noqa: RUF009 - it is frozen
    stamp: int = 0
    """The time that the file gives it."""
    is_stated_total: bool = False
    """The user says that each value is the total over its interval, whatever its units."""
    total_period: Period | None = None
    """The period that the user says each value is the total of."""

    def __str__(self) -> str:
        return f"record {self.number} of {self.field.path}"

    @property
    def label(self) -> str:
        """Its `method`, or else what GRIB's step type says. Empty if it has neither."""
        step = self.field.step_type
        return self.method or {"instant": "point", "accum": "sum"}.get(step, step)

    @property
    def is_statistic(self) -> bool:
        """Whether it is a mean or the like over an interval, and not the value at an instant."""
        return self.method not in ("", "point")

    @property
    def is_centred(self) -> bool:
        return abs(self.begin + self.end - 2 * self.time) < (self.end - self.begin) / 8

    @property
    def is_near_centre(self) -> bool:
        """Whether it is dated in the middle half of its bounds."""
        return 2 * abs(self.begin + self.end - 2 * self.time) <= self.end - self.begin

    @property
    def fills_its_bounds(self) -> bool:
        """When held. Models give a snapshot the bounds of the means that are written with it."""
        if self.method == "point":
            return self.begin <= self.time < self.end
        return self.begin < self.end


def records_of(field: StoredField, axis: TimeAxis) -> list[Record]:
    """A mean stands at the middle of its bounds, wherever it is stamped."""
    ends = np.column_stack([axis.stamps] * 2) if axis.bounds is None else axis.bounds
    is_statistic = axis.method not in ("", "point") and axis.bounds is not None
    times = ends.sum(axis=1) // 2 if is_statistic else axis.stamps
    if (wrong := (times < ends[:, 0]) | (times > ends[:, 1])).any():
        raise ConfigError(
            f"{field.path}: the time of record {wrong.argmax()} is outside its bounds. If one of "
            "them was shifted, shift the other too. If xarray has averaged the bounds, drop them."
        )
    rows = np.column_stack([times, ends, axis.stamps]).tolist()
    labels = axis.method, axis.calendar, axis.is_doubtful, axis.within_days, axis.is_unlabelled
    return [
        Record(t, a, b, field, n, *labels, axis.history, stamp)
        for n, (t, a, b, stamp) in enumerate(rows)
    ]


def refuse_seasons(records: list[Record], units: str) -> None:
    """CDO dates the seasons of a climatology by their last records, and gives them no bounds."""
    if len(records) != 4 or any(r.begin != r.end for r in records):
        return
    with any_year():
        dates = cftime.num2date([record.time for record in records], units, records[0].calendar)
    if len({date.month for date in dates} & {2, 5, 8, 11}) >= 3 and records[0].method != "point":
        raise ConfigError(
            f"{records[0].field} has four records with no time bounds, dated in the seasons' last "
            "months, as CDO dates means of whole seasons. Give them bounds, or date "
            "each in its middle month. If they are dated rightly, say how: with --stamped for "
            'means, or with the cell_methods "time: point".'
        )


def refuse_doubtful(records: list[Record], units: str) -> None:
    """Only at the middle of its interval does a mean stand where a snapshot would."""
    first, times = records[0], np.array([record.time for record in records])
    if len(records) < 2 or first.field.step_type or not any(r.is_doubtful for r in records):
        return
    if all(record.is_centred for record in records):
        return
    with any_year():
        dates = cftime.num2date(times, units, first.calendar)
    if first.begin < first.end or not is_in_the_middle(dates, int(np.diff(times).min())):
        raise _doubt(first)


def refuse_unbounded(records: Sequence[Record]) -> None:
    """To be held, a mean begins half an interval before a snapshot of the same date."""
    is_unsaid = all(r.is_doubtful and not r.method and r.begin == r.end for r in records)
    if is_unsaid and len(records) > 1 and not records[0].field.step_type:
        raise _doubt(records[0])


def _doubt(first: Record) -> ConfigError:
    return ConfigError(
        f"{first.field} may be a climatology, and does not show whether its records are "
        f"snapshots or means. {how_to_stamp(first.field.variable)} CDO dates a mean of snapshots "
        "at the end."
    )


def how_to_stamp(variable: str) -> str:
    return (
        f"For snapshots, give --stamped {variable}=instant. For means, say where each is dated in "
        f"its interval: --stamped {variable}=start, middle or end."
    )


def refuse_unlabelled(records: Sequence[Record]) -> None:
    """To be interpolated, a mean stands at the middle of its bounds and a snapshot at its stamp."""
    for record in records if len(records) > 1 else ():
        is_unsaid = record.is_unlabelled and not (record.method or record.field.step_type)
        if is_unsaid and record.begin < record.end and not record.is_centred:
            name, is_early = record.field.variable, 2 * record.time < record.begin + record.end
            raise ConfigError(
                f"{record.field} is dated off the middle of its time bounds, and has no "
                f"cell_methods to say whether its records are means. If so, give --stamped "
                f"{name}={'start' if is_early else 'end'}. For snapshots, give --stamped "
                f"{name}=instant."
            )


def clock(date: Any) -> int:
    return int(3600 * date.hour + 60 * date.minute + date.second)


def without_bounds(records: list[Record]) -> list[Record]:
    """The records that have no bounds, or none if only the first and last lack them.

    At a file's end, CDO may have had only one stamp for a period.
    """
    bare = [record for record in records if record.begin == record.end]
    is_at_the_ends = len(records) > 2 and bare == [records[0], records[-1]]
    return [] if len(bare) < 2 or is_at_the_ends else bare


def with_intervals(records: list[Record], stamped: Stamped | None, units: str) -> list[Record]:
    """Gives bounds to means that have none. Only a stamp in the middle shows where they lie."""
    bare = [record for record in without_bounds(records) if record.is_statistic]
    if len(bare) < 2:
        return records
    times = np.array([record.time for record in bare])
    dates = cftime.num2date(times, units, bare[0].calendar)
    steps = np.diff(times)
    months = months_in(int(steps.min()))
    if not (stamped or is_in_the_middle(dates, int(steps.min()))):
        raise ConfigError(
            f'{bare[0].field.path}: "{bare[0].field.variable}" is a {bare[0].method} over time, '
            "but has no time bounds to say over which. Say where in its interval each record is "
            "dated, with --stamped start, middle or end."
        )
    share = {"start": 0.0, "middle": 0.5, "end": 1.0}[stamped or "middle"]
    if months and _follows_months(dates, steps, months, share):
        around = np.array([_months_of(date, months, share) for date in dates])
        ends = cftime.date2num(around, units, bare[0].calendar)
    else:
        least = steps.min()
        steps[[n for n in _odd_steps(bare) if _is_gap(steps[n] - least, least)]] = least
        ends = times[:, None] + _widths(steps, share)[:, None] * np.array([-share, 1 - share])
    moved = {
        record.time: replace(record, time=(a + b) // 2, begin=a, end=b)
        for record, (a, b) in zip(bare, np.rint(ends).astype(int).tolist(), strict=True)
    }
    return sorted((moved.get(r.time, r) for r in records), key=lambda record: record.time)


def months_in(step: int) -> int:
    """0 unless it is a whole number of them. `cdo setday` leaves each record its own clock."""
    months = round(step / _DAY / 30)
    return months if 28 * months - 1 < step / _DAY < 31 * months + 1 else 0


def is_in_the_middle(dates: Any, step: int) -> bool:
    if (months := months_in(step)) == 12:
        return all((6, 29) <= (date.month, date.day) <= (7, 3) for date in dates)
    if months:
        return all(14 <= date.day <= 17 for date in dates)
    if step == _DAY and all(clock(date) in _AMID_SNAPSHOTS for date in dates):
        return True
    return all(2 * (clock(date) % min(step, _DAY)) == min(step, _DAY) for date in dates)


def _follows_months(dates: Any, steps: Any, months: int, share: float) -> bool:
    """False for a fixed interval such as 30 days, whose stamps drift through the months."""
    firsts = np.array([_in_months(date) - share * months for date in dates])
    slack = 0.25 if share == 1 else 0.125  # A month's last weekly snapshot may be a week early.
    if abs(firsts - firsts.round()).max() > slack:
        return False
    keeps_its_day = len({d.day for d in dates}) == 1 or all(d.day == d.daysinmonth for d in dates)
    return keeps_its_day or share == 0.5 or bool(np.ptp(steps) or steps[0] % _DAY)


def _in_months(date: Any) -> float:
    days = date.day - 1 + date.hour / 24
    return float(12 * date.year + date.month - 1 + days / date.daysinmonth)


def _months_of(date: Any, months: int, share: float) -> list[Any]:
    """The whole calendar months that lie nearest round a stamp."""
    first = round(_in_months(date) - share * months)
    start = date.replace(day=1, hour=0, minute=0, second=0)
    return [start.replace(year=n // 12, month=n % 12 + 1) for n in (first, first + months)]


def _widths(steps: Any, share: float) -> Any:
    """A record is as long as the step on its side, unless that step has a gap."""
    before, after = np.append(steps[0], steps), np.append(steps, steps[-1])
    least = np.minimum(before, after)
    own = {0.0: after, 0.5: least, 1.0: before}[share]
    return np.where(_is_gap(own - least, least), least, own)


def _is_gap(between: Any, width: Any) -> Any:
    """Whether one may be missing in this time between two means of this width."""
    return between > width // 2


def refuse_repeats(records: Sequence[Record]) -> None:
    for one, other in pairwise(records):
        if one.time == other.time or not (one.calendar and other.calendar):
            raise ConfigError(
                f'"{one.field.variable}" has two records for one time: {one} and {other}.'
            )


def refuse_mixed_calendars(records: Iterable[Record]) -> None:
    by_calendar = {r.calendar.replace("proleptic_gregorian", "standard"): r for r in records}
    if len(by_calendar) > 1:
        one, other, *_ = by_calendar.values()
        raise ConfigError(
            f"{one.field} is in the {one.calendar} calendar, but {other.field} in the "
            f"{other.calendar}. Convert one of them."
        )


def refuse_overlaps(records: Sequence[Record], running: bool) -> None:
    """`running` means, which are all as long, may overlap."""
    for one, other in pairwise(records):
        short, long = sorted(record.end - record.begin for record in (one, other))
        overlap = one.end - other.begin
        if overlap > short / 4 > 0 and not (
            running and long <= _ALIKE * short and one.begin < other.begin
        ):
            raise ConfigError(
                f'the time bounds of "{one.field.variable}" overlap: those of {one} and {other}. '
                "Give one record for each interval; from amounts that accumulate, take differences."
            )


def gaps(records: Sequence[Record]) -> list[tuple[Record, Record]]:
    """The neighbours between which records may be missing."""
    odd, found = _odd_steps(records), []
    for n, (one, other) in enumerate(pairwise(records)):
        width = min(one.end - one.begin, other.end - other.begin)
        if _is_gap(other.begin - one.end, width) if width else n in odd:
            found.append((one, other))
    return found


def _odd_steps(records: Sequence[Record]) -> set[int]:
    """Those that are longer than the shortest, unless a forecast has widened to them for good.

    That takes a few in a row; more if they lie between files, since files may have been left out.
    """
    steps = [other.time - one.time for one, other in pairwise(records)]
    longest = _ALIKE * min(steps, default=0)
    odd = {n for n, step in enumerate(steps) if step > longest}
    if odd and _is_one_forecast(records[0], records[-1]):
        for step, numbers in groupby(range(len(steps)), steps.__getitem__):
            run = list(numbers)
            is_inside = any(records[n].field is records[n + 1].field for n in run)
            lasts = len(run) >= (3 if is_inside else 6) and step == min(steps[run[0] :])
            if lasts and step in _FORECASTS:
                odd.difference_update(run)
    return odd


def _is_one_forecast(first: Record, last: Record) -> bool:
    """Analyses from GRIB have a forecast's labels too, but each has a start of its own."""
    (start, lead), (last_start, last_lead) = (r.field.forecast(r.number) for r in (first, last))
    return start == last_start and (start is not None or lead != last_lead)
