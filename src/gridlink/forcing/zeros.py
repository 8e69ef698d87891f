"""Zeros that stand for land are refused: in a sample at the start, and in each record put."""

from functools import lru_cache

import numpy as np

from gridlink.forcing.grid import MOST_VALUES, evenly
from gridlink.forcing.records import Record
from gridlink.forcing.series import Series
from gridlink.grids.arrays import Bools


class ZeroCheck:
    """For one field. `exists` is the whole grid's mask, flat."""

    def __init__(self, series: Series, exists: Bools) -> None:
        self._series, self._exists = series, exists
        self._check = lru_cache(2)(self._check_record)

    def sample(self, fields: int) -> None:
        records = self._series.records
        layers = self._exists.size * records[0].field.layers * fields
        most = max(min(MOST_VALUES // 4 // layers, 1000), 2)
        of_each_file = list({record.field: record for record in records}.values())
        for record in dict.fromkeys(evenly(records, min(most, 12)) + evenly(of_each_file, most)):
            self._refuse(record)

    def before_put(self, t: int) -> None:
        for number in self._series.used_at(t):
            self._check(number)

    def _check_record(self, number: int) -> None:
        """The whole grid is read only by a rank that has zeros of its own."""
        series = self._series
        if not series.records[number].field.is_never_zero:
            return
        if ((series.read(number) == 0) & self._exists[series.cells]).any():
            self._refuse(series.records[number])

    def _refuse(self, record: Record) -> None:
        record.field.refuse_zeros_over_land(record.number, np.flatnonzero(self._exists))
