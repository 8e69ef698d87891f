"""Whole intervals for held records, where CDO's bounds run only from a first stamp to a last.

A file may begin or end amid an interval, so its first and last records say nothing of the others.
"""

from dataclasses import replace

import cftime
import numpy as np

from gridlink.dates import DAY
from gridlink.forcing.cycle import any_year
from gridlink.forcing.records import Record, clock
from gridlink.grids.arrays import Ints

_MONTH = 27 * DAY
"""A record that is longer may follow the calendar."""


def adjoining(records: list[Record], units: str) -> list[Record]:
    """Each gains the step between two stamps, and begins with its month, day or hour if it may."""
    begins, ends = np.array([(record.begin, record.end) for record in records]).T
    step, longest = min(begins[1:] - ends[:-1], default=0), (ends - begins).max()
    if not 0 < step <= longest // 2 or not all(r.fills_its_bounds for r in _spanning(records)):
        return records

    def rounded_down(times: Ints, grain: int) -> Ints:
        with any_year():
            dates = cftime.num2date(times, units, records[0].calendar)
        past = np.array([(date.day - 1) * DAY + clock(date) for date in dates])
        return np.asarray(times - (past if grain == _MONTH else past % DAY % grain))

    grains = [_MONTH] * bool(longest + step > _MONTH) + [min(longest + step, DAY), 1]
    grain = next(each for each in grains if (rounded_down(begins, each)[1:] >= ends[:-1]).all())
    starts = rounded_down(begins, grain)
    late = (begins - starts)[1:].min()
    begins, ends = begins - late, ends - late + step
    for times in (begins, ends) if grain == _MONTH else ():  # Months' middles are unevenly spaced.
        slack = min(step // 2, 4 * DAY)
        nearest = rounded_down(times + slack, grain)
        np.copyto(times, nearest, where=times - nearest <= slack)
    if records[0].method != "sum":  # A mean may lack its first stamps. A total must not hide that.
        first = int(begins[0] - starts[0] > step)  # Output often begins after one step.
        begins[first:] = starts[first:]
    bounds = zip(records, begins.tolist(), ends.tolist(), strict=True)
    return [replace(record, begin=begin, end=end) for record, begin, end in bounds]


def _spanning(records: list[Record]) -> list[Record]:
    """Without a first or last record that is of a single stamp."""
    return [r for n, r in enumerate(records) if r.begin < r.end or 0 < n < len(records) - 1]
