"""One field's records across files, and its value at any model time."""

from bisect import bisect_right
from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import lru_cache
from math import prod
from pathlib import Path
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from gridlink.client.offline.stored_field import GridCheck, StoredField
from gridlink.config.quantities import duration_text
from gridlink.config.spec import FieldSpec, RunSpec
from gridlink.config.times.between import Line
from gridlink.dates import time_units
from gridlink.errors import ConfigError
from gridlink.forcing.climatology import folded, in_their_leap_year, refuse_unfolded
from gridlink.forcing.cycle import FixedCycle, Marks, YearlyCycle, Years
from gridlink.forcing.records import (
    Record,
    gaps,
    records_of,
    refuse_mixed_calendars,
    refuse_overlaps,
    refuse_repeats,
)
from gridlink.forcing.time_axis import UNDATED, own_or_shared, read_axis
from gridlink.forcing.totals import is_total
from gridlink.grids.files.netcdf import open_file
from gridlink.util.wording import suggestion

Between = Literal["linear", "hold"]


def files_with(variables: Iterable[str], paths: Sequence[Path]) -> dict[str, list[Path]]:
    """The files that hold each variable."""
    held: dict[str, list[Path]] = {}
    for path in sorted(paths):
        with open_file(path) as file:
            for name in file.names:
                held.setdefault(name, []).append(path)
    for variable in variables:
        if variable not in held:
            raise ConfigError(
                f'No file has a variable "{variable}". {suggestion(variable, held)} '
                "Name another with --variable FIELD=VARIABLE."
            )
    return held


def find_records(
    run: RunSpec,
    paths: Sequence[Path],
    variable: str,
    spec: FieldSpec,
    grid: GridCheck,
    cycle: int | Years = 0,
) -> list[Record]:
    """In order of time, which counts in `record_units`."""
    yearly = isinstance(cycle, Years)
    records: list[Record] = []
    fields: list[StoredField] = []
    dated, axes = [], []
    for path in paths:
        with open_file(path) as file:
            field = StoredField(file, variable, spec, grid)
            if fields:
                field.check_like(fields[0])
            fields.append(field)
            if field.time_dimension and not field.time_coordinate:
                raise file.error(
                    f'"{field.time_dimension}" needs a coordinate with units like '
                    '"days since 2030-01-01".'
                )
            if field.time_dimension or (field.time_coordinate and len(paths) > 1):
                axis = read_axis(run, file, variable, field.time_coordinate, yearly)
                if field.shared_time:
                    shared = read_axis(run, file, variable, field.shared_time, yearly)
                    axis = own_or_shared(file, field, axis, shared)
                axes.append(folded(file, axis, record_units(run, cycle), cycle, len(paths)))
                dated.append(field)
            else:
                records.append(Record(0, 0, 0, field, 0))
    if cycle == Years(1):
        axes = in_their_leap_year(axes, record_units(run, cycle))
    for field, axis in zip(dated, axes, strict=True):
        records += records_of(field, axis)
    if len(records) > 1 and not dated and _are_copies(fields):
        del records[1:]
    records.sort(key=lambda record: record.time)
    refuse_unfolded(records[0].field, axes)
    refuse_repeats(records)
    refuse_mixed_calendars(records)
    return records


def _are_copies(constants: Sequence[StoredField]) -> bool:
    """Tools that split a file by time leave its constants in each part."""
    first, *others = constants
    with open_file(first.path) as file:
        cells = np.arange(prod(file.sizes(first.variable).values()) // first.layers)
    values = first.read(0, cells)
    return all(np.array_equal(each.read(0, cells), values, equal_nan=True) for each in others)


def record_units(run: RunSpec, cycle: int | Years) -> str:
    """Seconds from the run's start; from 1970 if it has none, or the records repeat yearly."""
    return time_units(UNDATED if isinstance(cycle, Years) else run)


def is_held(records: Sequence[Record], between: Between) -> bool:
    """Nothing lies between two classes, and a blend of two totals would change their sum."""
    return between == "hold" or records[0].field.is_classes or any(map(is_total, records))


class Series:
    """`origin` is the records' time at model time 0. With `cycle`, they repeat at that period."""

    def __init__(
        self,
        records: list[Record],
        cells: NDArray[Any],
        origin: int,
        between: Between,
        cycle: int | Years,
        *,
        run: RunSpec = UNDATED,
        max_gap: int = 0,
    ) -> None:
        field, is_constant = records[0].field, not records[0].calendar
        self._origin, self._holds = origin, is_held(records, between)
        self._turn = field.turn
        marks = [r.begin if self._holds and r.fills_its_bounds else r.time for r in records]
        self._marks: Marks = marks, range(len(marks))
        self.records, self.cells = records, cells
        self.read = lru_cache(2)(lambda n: records[n].field.read(records[n].number, cells))
        self.variable = field.variable
        self.span: tuple[int, int] | None = None
        """The first and last model time that it covers; None if it covers all."""
        self.first_mark = marks[0] - origin
        """The model time from which no earlier record would have a part in the value."""
        self.last_mark = None if self._holds else marks[-1] - origin
        """The model time after which a later record would have one, if it is interpolated."""
        self._cycle: FixedCycle | YearlyCycle | None = None
        if is_constant:
            return
        refuse_overlaps(records, running=not self._holds)
        self._refuse_gaps(gaps(records), max_gap, "Is a file left out?")
        if isinstance(cycle, Years):
            self._cycle = YearlyCycle(marks, cycle, records[0].calendar, run)
        elif cycle:
            self._cycle = FixedCycle(marks, cycle)
        else:
            # At its upper bound, a held record gives way to the next.
            end = records[-1].end - (self._holds and records[-1].fills_its_bounds)
            self.span = records[0].begin - origin, end - origin
            return
        period = self._cycle.length_from(marks[0])
        if marks[-1] - marks[0] >= period:
            raise ConfigError(f'The records of "{self.variable}" do not fit into one --cycle.')
        first, last = records[0], records[-1]
        again = replace(
            first, time=first.time + period, begin=first.begin + period, end=first.end + period
        )
        at_the_turn = [gap for gap in gaps([*records, again]) if gap[0] is last]
        self._refuse_gaps(at_the_turn, max_gap, "Do the files fill the --cycle?")

    def at(self, t: int) -> "np.ma.MaskedArray[Any, Any]":
        """A cell is invalid if it is missing from a record that is used."""
        numbers, share = self._around(t)
        values = self.read(numbers[0])
        if share:
            values = Line(values, self.read(numbers[1]), self._turn).at(share)
        return np.ma.MaskedArray(values, np.isnan(values))

    def used_at(self, t: int) -> list[int]:
        """The numbers of the one or two records that give the value."""
        return self._around(t)[0]

    def used_between(self, first: int, last: int) -> list[Record]:
        """The records from the first that these times use to the last. Of a cycle, all."""
        if first > last:
            return []
        if self._cycle:
            return self.records
        return self.records[self.used_at(first)[0] : self.used_at(last)[-1] + 1]

    def _around(self, t: int) -> tuple[list[int], float]:
        """With the share of the second record."""
        t += self._origin
        t, (marks, numbers) = self._cycle.around(t) if self._cycle else (t, self._marks)
        before = max(bisect_right(marks, t) - 1, 0)
        if self._holds or not marks[before] < t < marks[-1]:
            return [numbers[before]], 0
        share = (t - marks[before]) / (marks[before + 1] - marks[before])
        return [numbers[before], numbers[before + 1]], share

    def _refuse_gaps(self, found: list[tuple[Record, Record]], allowed: int, question: str) -> None:
        lengths = {other.begin - one.end: (one, other) for one, other in reversed(found)}
        if (longest := max(lengths, default=0)) > allowed:
            (one, other), length = lengths[longest], duration_text(longest)
            raise ConfigError(
                f'"{self.variable}" has a gap of {length} between {one} and {other}. {question} '
                f"If the values in it are to be made up from those two, give --max-gap {length}."
                + " Means of unequal lengths need time bounds."
                * one.is_statistic
            )
