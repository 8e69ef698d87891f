"""Sums over time, such as rain in mm. Each put must be one whole total."""

from collections.abc import Sequence

import cftime
import numpy as np

from gridlink.client.offline.stored_field import StoredField
from gridlink.config.quantities import duration_text
from gridlink.config.times.periods import Period
from gridlink.config.units import is_rate
from gridlink.dates import DAY
from gridlink.errors import ConfigError
from gridlink.forcing.cell_methods import is_mean_by_cdo
from gridlink.forcing.cycle import any_year
from gridlink.forcing.records import Record
from gridlink.forcing.time_axis import TimeAxis
from gridlink.grids.files.netcdf import File


def is_total(record: Record) -> bool:
    """Also if it is a mean of daily totals."""
    return "sum" in (record.method, record.within_days) and not is_rate(record.field.units)


def refuse_means_of_totals(file: File, field: StoredField, axis: TimeAxis) -> None:
    """CDO leaves them the label of a sum, with the bounds of the mean."""
    if axis.method != "sum" or is_rate(field.units):
        return
    bounds = axis.periods if axis.bounds is None else axis.bounds
    if bounds is None:
        return
    if is_mean_by_cdo(file, field.variable, bounds, _spans_months_of_stamps(axis)):
        raise ConfigError(
            f"{field} is called a sum over its time bounds, but by the file's history it is CDO's "
            "mean of shorter sums. Take their sum instead, or divide it into a rate, with units "
            "that say so. If it is the whole sum, remove that mean from the history."
        )


def _spans_months_of_stamps(axis: TimeAxis) -> bool:
    """Whether a climatology of months may be of days. CDO dates it by its last record."""
    if axis.bounds is None:
        return False
    year = {"360_day": 360, "noleap": 365, "all_leap": 366}.get(axis.calendar, 365.25)
    days = np.ptp(axis.bounds, axis=1) / DAY % year
    return bool(((axis.bounds[:, 1] - axis.stamps <= DAY) & (days > 20) & (days < 100)).all())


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
        length = record.end - record.begin if record.method == "sum" else DAY
        if length not in (0, every) and not _lasts(record, every, units):
            raise ConfigError(
                f"{record.field} is a sum over {duration_text(length)}, but would be put every "
                f"{duration_text(every)}. Divide it into a rate, with units that say so. If it is "
                'no sum, give it the cell_methods "time: mean", and remove any sum by CDO from '
                "the file's history."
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
