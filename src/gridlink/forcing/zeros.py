"""Zeros that stand for land are refused: in a sample at the start, and in each record as it is put.

Only a run that is already putting such zeros, as earlier releases let it, goes on with them.
"""

import logging
from contextlib import suppress
from functools import cached_property, lru_cache

import numpy as np

from gridlink.errors import ConfigError, Timeout
from gridlink.forcing.grid import MOST_VALUES, evenly
from gridlink.forcing.records import Record
from gridlink.forcing.series import Series
from gridlink.grids.arrays import Bools
from gridlink.run_handle import RunHandle

log = logging.getLogger(__name__)


class ZeroCheck:
    """For one field. `exists` is the whole grid's mask, flat."""

    def __init__(
        self, handle: RunHandle, component: str, output: str, series: Series, exists: Bools
    ) -> None:
        self._handle, self._component, self._output = handle, component, output
        self._series, self._exists = series, exists
        self._check = lru_cache(2)(self._check_record)

    def sample(self, fields: int) -> None:
        """A run that is under way may be past these records, so it is only told."""
        records = self._series.records
        layers = self._exists.size * records[0].field.layers * fields
        most = max(min(MOST_VALUES // 4 // layers, 1000), 2)
        of_each_file = list({record.field: record for record in records}.values())
        try:
            for record in dict.fromkeys(
                evenly(records, min(most, 12)) + evenly(of_each_file, most)
            ):
                self._refuse(record)
        except ConfigError as error:
            if self._last_put() is None:
                raise
            log.warning("%s Do not change the mask now. That takes a new run.", error)

    def before_put(self, t: int) -> None:
        for number in self._series.used_at(t):
            self._check(number)

    def _check_record(self, number: int) -> None:
        """The whole grid is read only by a rank that has zeros of its own."""
        series = self._series
        if not series.records[number].field.is_never_zero:
            return
        if ((series.read(number) == 0) & self._exists[series.cells]).any():
            try:
                self._refuse(series.records[number])
            except ConfigError:
                if not self._goes_on:
                    raise

    @cached_property
    def _goes_on(self) -> bool:
        if (t := self._last_put()) is None:
            return False
        span = self._series.span
        try:
            for number in self._series.used_at(t) if not span or span[0] <= t <= span[1] else ():
                self._refuse(self._series.records[number])
        except ConfigError as error:
            log.warning("%s This run has put them before, and goes on.", error)
            return True
        return self._handle.begun_by_0_3

    def _refuse(self, record: Record) -> None:
        record.field.refuse_zeros_over_land(record.number, np.flatnonzero(self._exists))

    def _last_put(self) -> int | None:
        """The last that every rank has saved."""
        spec = self._handle.spec().components[self._component].outputs[self._output]
        with suppress(Timeout):
            ranks = (r for r in self._handle.status().ranks if r.component == self._component)
            times = [rank.outputs[self._output] for rank in ranks if self._output in rank.outputs]
            if (t := min(times, default=0) - spec.every) >= spec.begin:
                return t
        return None
