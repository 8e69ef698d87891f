"""Sums over time, such as rain in mm. Each put must be one whole total."""

from collections.abc import Sequence

import cftime

from gridlink.config.quantities import duration_text
from gridlink.config.times.periods import Period
from gridlink.config.units import is_rate
from gridlink.dates import DAY
from gridlink.errors import ConfigError
from gridlink.forcing.cycle import any_year
from gridlink.forcing.records import Record


def is_total(record: Record) -> bool:
    """Also if it is a mean of daily totals."""
    return "sum" in (record.method, record.within_days) and not is_rate(record.field.units)


def refuse_other_periods(records: Sequence[Record], every: Period, units: str) -> None:
    """`every` is the output's period, and the records' times count in `units`."""
    for record in filter(is_total, records):
        length = record.end - record.begin if record.method == "sum" else DAY
        if length not in (0, every) and not _lasts(record, every, units):
            raise ConfigError(
                f"{record.field} is a sum over {duration_text(length)}, but would be put every "
                f"{duration_text(every)}. Divide it into a rate, with units that say so. If it is "
                'no sum, give it the cell_methods "time: mean", and remove any sum by CDO from '
                "the file's history."
            )


def _lasts(record: Record, period: Period, units: str) -> bool:
    if isinstance(period, int):
        return record.end - record.begin == period
    with any_year():
        begin, end = cftime.num2date([record.begin, record.end], units, record.calendar)
    months, day = 12 * (end.year - begin.year) + end.month - begin.month, max(begin.day, end.day)
    is_on_one_day = all(date.day == min(day, date.daysinmonth) for date in (begin, end))
    return months == period.months and is_on_one_day and not (record.end - record.begin) % DAY
