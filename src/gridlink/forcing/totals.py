"""Sums over time, such as rain in mm. Each put must be one whole total."""

from collections.abc import Sequence
from dataclasses import replace

import cftime

from gridlink.config.quantities import duration_text
from gridlink.config.times.periods import Period, most_periods
from gridlink.config.units import is_rate
from gridlink.dates import DAY
from gridlink.errors import ConfigError
from gridlink.forcing.cycle import any_year
from gridlink.forcing.records import Record


def is_total(record: Record) -> bool:
    """Whether its values are totals, over its own interval or over shorter periods within it."""
    if record.total_period or record.is_stated_total:
        return True
    return "sum" in (record.method, record.within_days) and not is_rate(record.field.units)


def with_own_periods(records: list[Record], units: str) -> list[Record]:
    """Makes sums of records whose stated period is their own, so that a part of one is noticed."""
    usual = sorted(records, key=lambda record: record.end - record.begin)[len(records) // 2]
    if not (period := usual.total_period) or usual.begin == usual.end:
        return records
    if _lasts(usual, period, units):
        return [replace(r, method="sum", total_period=None, is_stated_total=True) for r in records]
    if most_periods(period, usual.end - usual.begin) < 2:
        raise ConfigError(
            f"--total: the records of {usual.field} last {duration_text(usual.end - usual.begin)}, "
            f"so they are no totals over {duration_text(period)}. From amounts that accumulate, "
            "take differences."
        )
    return records


def without_part_totals(records: list[Record], every: Period, units: str) -> list[Record]:
    """Files may begin or end amid a period. Only a run that needs such a part is refused."""

    def is_part(record: Record, whole: Record) -> bool:
        is_shorter = 0 < record.end - record.begin < whole.end - whole.begin
        is_odd = is_shorter and record.method == "sum" and is_total(record)
        return is_odd and _lasts(whole, every, units) and not _lasts(record, every, units)

    if len(records) < 2:
        return records
    return records[is_part(records[0], records[1]) : len(records) - is_part(*records[:-3:-1])]


def refuse_other_periods(records: Sequence[Record], every: Period, units: str) -> None:
    """`every` is the output's period, and the records' times count in `units`."""
    for record in filter(is_total, records):
        name, is_own = record.field.variable, record.method == "sum"
        length = record.end - record.begin if is_own else record.total_period or DAY
        if length in (0, every) or (is_own and _lasts(record, every, units)):
            continue
        raise ConfigError(
            f"{record.field} is a sum over {duration_text(length)}, but would be put every "
            f"{duration_text(every)}. Divide it into a rate, with units that say so. If it is no "
            f"total, give --total {name}=no."
            + " If it is a whole period's, say so with `cdo settbounds`."
            * (len(records) == 1)
        )


def _lasts(record: Record, period: Period, units: str) -> bool:
    if isinstance(period, int):
        return record.end - record.begin == period
    with any_year():
        begin, end = cftime.num2date([record.begin, record.end], units, record.calendar)
    months, day = 12 * (end.year - begin.year) + end.month - begin.month, max(begin.day, end.day)
    is_on_one_day = all(date.day == min(day, date.daysinmonth) for date in (begin, end))
    return months == period.months and is_on_one_day and not (record.end - record.begin) % DAY
