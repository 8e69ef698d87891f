"""A component's grids and fields, from the files that stand in for its model."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import nullcontext
from dataclasses import dataclass, field
from functools import cache, partial
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np

from gridlink.client.grid_check import NoGrid
from gridlink.client.joining.job_span import job_span
from gridlink.client.link import Link
from gridlink.client.net.discovery import find_rank
from gridlink.client.offline.stored_field import (
    GridCheck,
    StoredField,
    check_together,
    check_vector,
    stated_component,
)
from gridlink.config.meaning import put_vectors, vectors_in_expressions
from gridlink.config.spec import SCALARS, ComponentSpec, OutputSpec, RunSpec, Vectors
from gridlink.dates import time_label
from gridlink.errors import ConfigError
from gridlink.forcing.cycle import Years, refuse_drift, refuse_other_years
from gridlink.forcing.grid import (
    HiddenValues,
    Masking,
    Variable,
    grid_for,
    is_masked_by_data,
    turns,
)
from gridlink.forcing.input_grids import with_input_grids
from gridlink.forcing.intervals import adjoining
from gridlink.forcing.labels import placed
from gridlink.forcing.mask_check import MaskCheck
from gridlink.forcing.records import Record, Stamped, Total, refuse_mixed_calendars
from gridlink.forcing.region import cells_read
from gridlink.forcing.series import Between, Series, files_with, find_records, is_held, record_units
from gridlink.forcing.time_axis import seconds_at
from gridlink.forcing.totals import refuse_other_periods, with_own_periods, without_part_totals
from gridlink.forcing.zeros import ZeroCheck
from gridlink.grids.arrays import Floats, Ints
from gridlink.grids.cells import Cells
from gridlink.grids.files.angles import follows_the_data
from gridlink.grids.files.netcdf import open_file
from gridlink.grids.grid import Grid
from gridlink.plan.registration import scalar_grid
from gridlink.run_handle import RunHandle
from gridlink.upgrade.grids import UNCHECKED
from gridlink.util.wording import suggestion
from gridlink.wire.folder import RunFolder
from gridlink.wire.regions import RegionNote, regions_of, write_note
from gridlink.wire.upgrade.missed_values import skipped_puts

Files = Mapping[str, Sequence[Path]]
"""By variable."""
Narrow = Callable[[str, Floats, Floats], Ints | None]
"""From a rectilinear grid's name and edges to the only cells that need be put, or None."""


@dataclass(frozen=True)
class Forcing:
    files: Sequence[Path]
    variables: Mapping[str, str] = field(default_factory=dict)
    """By field, where the names differ."""
    between: Between = "linear"
    cycle: int | Years = 0
    until: int | None = None
    stamped: Stamped | None = None
    max_gap: int = 0
    keep_mask: bool = False
    """Whether to leave out the values in cells that the run has masked."""
    stamped_by_variable: Mapping[str, Stamped] = field(default_factory=dict)
    origin: str = ""
    """The files' date at time 0, in a run with no start."""
    totals: Mapping[str, Total] = field(default_factory=dict)
    """By variable, the period that one value is the total of."""

    def variable(self, name: str) -> str:
        return self.variables.get(name, name)


class ForcingData:
    """One rank's share of a component's outputs, read from files.

    Join with its `grids` and `cells`. With `narrow`, they hold only the region that the run reads,
    if that is a small part of a large grid; `narrowed` then says so. With `begun`, the run's
    `stored_cells`, they keep the region and the mask that earlier files gave them. Values under
    that mask are refused, unless it may `widen`. No record that this job puts has a value under the
    mask that it ends up with, unless the user has asked to keep the mask.
    """

    def __init__(
        self,
        handle: RunHandle,
        component: str,
        forcing: Forcing,
        narrow: bool = True,
        begun: Mapping[str, Cells] = {},
        widen: bool = False,
    ) -> None:
        self._handle, self._component = handle, component
        self._sampled: set[str] = set()
        """The grids whose masks follow the data."""
        self._mask_checks: dict[str, MaskCheck] = {}
        """For each of those that has masked cells."""
        self._used: dict[Series, list[int]] = {}
        """The numbers of the records in the last put of each."""
        self._open(forcing, narrow, begun, widen, {})
        if forcing.keep_mask and self._sampled and handle.has_joined(component):
            self._sampled = set()
        if found := self._find_masked_values(is_stored=bool(begun)):
            self._open(forcing, narrow, begun, widen, found)

    def _open(
        self,
        forcing: Forcing,
        narrow: bool,
        begun: Mapping[str, Cells],
        widen: bool,
        found_cells: Mapping[str, Ints],
    ) -> None:
        """`found_cells` have values, though the sample for their grid's mask shows none."""
        handle, component = self._handle, self._component
        run = handle.spec()
        spec = _producer(run, component)
        variables = _variables(spec, component, forcing)
        if forcing.origin and run.start:
            raise ConfigError("--origin is for a run with no `start`. Leave it out.")
        rank = find_rank(component, spec.ranks)
        vectors = {key: put_vectors(run, component, key) for key in spec.outputs}
        files = files_with(variables, forcing.files)
        narrow = narrow and not handle.has_unchecked_grids
        region: Narrow = partial(cells_read, handle, component) if narrow else lambda *_: None

        def masking(grid: str) -> Masking:
            found = found_cells[grid].tolist() if grid in found_cells else ()
            if forcing.keep_mask:
                return Masking(begun.get(grid), "drop", found)
            return Masking(begun.get(grid), "unmask" if widen else "refuse", found)

        def is_component(key: str, name: str) -> bool:
            variable = forcing.variable(name)
            with open_file(files[variable][0]) as file:
                return bool(stated_component(file, variable, spec.outputs[key].fields[name]))

        groups: dict[str, list[tuple[str, ...]]] = {key: [*pairs] for key, pairs in vectors.items()}
        for key in groups if follows_the_data() else ():
            groups[key] += vectors_in_expressions(run, component, key, partial(is_component, key))
        with handle.reading_grids():
            made, regions, by_data = _grids(spec, forcing, files, groups, region, masking)
            digests = handle.stored_grids(component) if begun else {}
            made, parts = with_input_grids(spec, made, regions, begun, digests)
        kept = cache(partial(handle.kept_grids, component, made))
        as_read = kept() if handle.has_unchecked_grids else made  # Bad files need no broker.
        checks = {
            name: (NoGrid if name == SCALARS else GridCheck)(as_read[name])
            for name in {output.grid for output in spec.outputs.values()}
        }
        records = {}
        for key, output in spec.outputs.items():
            # The files must lie as their grid was read.
            is_unchecked = as_read[output.grid] is not made[output.grid]
            with UNCHECKED.applied() if is_unchecked else nullcontext():
                records[key] = _records(
                    run, output, vectors[key], forcing, files, checks[output.grid]
                )
        unplaced = [found for fields in records.values() for found in fields.values()]
        units = record_units(run, forcing.cycle)
        in_place = iter(_placed(unplaced, forcing, units))
        records = {key: {name: next(in_place) for name in each} for key, each in records.items()}
        dated = [
            found for fields in records.values() for found in fields.values() if found[0].calendar
        ]
        origin = 0 if run.start else _origin(dated, forcing.origin)
        for key, fields in records.items():
            for name, found in fields.items():
                fields[name] = _as_put(found, spec.outputs[key], forcing.between, units)
        grids = dict(kept())
        earlier = {name for name, grid in made.items() if grids[name] is not grid}
        for name in {output.grid for output in spec.outputs.values()} - {SCALARS}:
            # Or `join` might fall back on the file's own mask, and hide other records' values.
            grids[name].read_from = None
        cells, held = {}, regions | parts
        for name, grid in grids.items():
            count = len(held[name]) if name in held else grid.size
            own = np.arange(count * rank // spec.ranks, count * (rank + 1) // spec.ranks)
            cells[name] = held[name][own] if name in held else own
        series = {
            key: {
                name: Series(
                    found,
                    cells[spec.outputs[key].grid],
                    origin,
                    forcing.between,
                    forcing.cycle,
                    run=run,
                    max_gap=forcing.max_gap,
                )
                for name, found in fields.items()
            }
            for key, fields in records.items()
        }
        self._zeros: dict[str, list[ZeroCheck]] = {key: [] for key in series}
        for key, each in series.items():
            exists = grids[spec.outputs[key].grid].mask.ravel()
            for one in each.values():
                if any(record.field.is_never_zero for record in one.records):
                    self._zeros[key].append(ZeroCheck(one, exists))
                    self._zeros[key][-1].sample(len(each))
        outputs = {one: spec.outputs[key] for key, each in series.items() for one in each.values()}
        last = _last_time(run, outputs, forcing)
        for one, output in outputs.items():
            first = max(one.span[0], run.begin) if one.span else run.begin
            if first > run.begin and not handle.has_joined(component):
                first = run.begin  # Or else only its join tells which steps are put already.
            _refuse_uncovered(run, one, output, first, last)
        for found in dated if forcing.cycle else ():
            if isinstance(forcing.cycle, Years):
                refuse_other_years(run, found[0].calendar, origin, last)
            else:
                refuse_drift(run, forcing.cycle, found[0].time - origin, last)
        self._sampled = set() if forcing.keep_mask and begun else by_data - earlier
        self.rank, self.grids, self.cells, self.narrowed = rank, grids, cells, bool(regions)
        self.eastward = {
            key: _eastward(records[key], grids[each.grid]) for key, each in spec.outputs.items()
        }
        """By output, the components that do not lie along their grid's axes."""
        self.origin = (origin, dated[0][0].calendar) if dated and not run.start else None
        """Where the files set time 0: that, in seconds from 1970, and their calendar."""
        self.last = last
        """The last time for which there is a put."""
        self._outputs, self._series = spec.outputs, series
        self._run, self._regions = run, regions

    def require_from(self, output: str, first: int) -> None:
        """Raises ConfigError unless the files have all of the output's puts from that time on."""
        run, spec = self._run, self._outputs[output]
        for one in self._series[output].values():
            _refuse_uncovered(run, one, spec, first, self.last)
            if first <= _last_put(run, spec, self.last):
                _require_the_record_before(run, one, first)
                _require_the_record_after(run, one, spec, self.last)

    def at(self, output: str, t: int) -> dict[str, "np.ma.MaskedArray[Any, Any]"]:
        """The fields to put."""
        for zeros in self._zeros[output]:
            zeros.before_put(t)
        fields = {name: one.at(t) for name, one in self._series[output].items()}
        if check := self._mask_checks.get(self._outputs[output].grid):
            for one in self._series[output].values():
                self._refuse_changed(one, check, t)
        return fields

    def refuse_skipped_puts(self, link: Link, keep_mask: bool) -> None:
        """Raises ConfigError if an earlier release left a put without its values under the mask."""
        own = {key: (link.next_time(key), self.cells[o.grid]) for key, o in self._outputs.items()}
        skipped = skipped_puts(link.folder.path, link.component, link.rewinds, self._outputs, own)
        if skipped and not keep_mask:
            raise ConfigError(
                f"at {time_label(self._run, min(skipped.values()))}, an earlier job stopped at "
                "values in masked cells, and the other ranks made that put without them. To have "
                "them, go back before it with `gridlink rewind`. To go on without them, give this "
                "job --keep-mask."
            )
        for note in skipped:
            note.unlink(missing_ok=True)

    def note_regions(self) -> None:
        """Tells readers which region of each grid is put, if not all of it is."""
        held = {n: self.grids[n].cells(cells) for n, cells in self._regions.items()}
        note = RegionNote(self._run.components[self._component].command, regions_of(held))
        write_note(self._handle.path, self._component, note)

    def _refuse_changed(self, one: Series, check: MaskCheck, t: int) -> None:
        """Raises ConfigError if a record that was just read has gained values under the mask.

        Every rank looks at all the masked cells. A rank that has no others holds up no put, so
        the rest would make this one without its values.
        """
        earlier, self._used[one] = self._used.get(one, []), one.used_at(t)
        if check.has_values(one.records[n] for n in self._used[one] if n not in earlier):
            del self._used[one]
            raise ConfigError(
                f'at {time_label(self._run, t)}, "{one.variable}" has values in masked cells, so '
                "its file has changed since this job checked it. Start again, to read it as it is "
                "now."
            )

    def _find_masked_values(self, is_stored: bool) -> dict[str, Ints]:
        """By grid, the masked cells in which the records of this job's puts have values."""
        masked = {}
        for name in self._sampled:
            mask = self.grids[name].mask
            put = self._regions.get(name, slice(None))  # No value outside the region is put.
            masked[name] = np.zeros(mask.shape, bool)
            masked[name].reshape(-1)[put] = ~mask.reshape(-1)[put]
        if not (masked := {name: each for name, each in masked.items() if each.any()}):
            return {}
        first, end = job_span(RunFolder(self._handle.path), self._component)
        found = {}
        for name, cells in masked.items():
            used, given = [], set[StoredField]()
            for key, output in self._outputs.items():
                last = min(self.last, output.boundary(end) - 1) if end else self.last
                times = max(first, output.first), _last_put(self._run, output, last)
                for one in self._series[key].values() if output.grid == name else ():
                    used += one.used_between(*times)
                    given.update(record.field for record in one.records)
            # A later job may try both the files' own mask and the run's, so each has a memory.
            kind = "stored" if is_stored else "sampled"
            memory = self._handle.path / f"{self._component}.checked.{name or 'main'}.{kind}"
            self._mask_checks[name] = MaskCheck(cells, memory, given)
            found[name] = self._mask_checks[name].unmask_values(used)
        return {name: cells for name, cells in found.items() if len(cells)}


def refuse_missing_words(run: RunSpec, component: str, forcing: Forcing) -> None:
    """Raises `MissingWords` unless the files and options show what every record is.

    It needs no run's folder. Other faults of the files raise `ConfigError`.
    """
    spec = _producer(run, component)
    files = files_with(_variables(spec, component, forcing), forcing.files)
    series: list[list[Record]] = []
    no_vectors = dict.fromkeys(spec.outputs, ())
    grids, _, _ = _grids(spec, forcing, files, no_vectors, lambda *_: None, lambda _: Masking())
    for output in spec.outputs.values():
        check = (NoGrid if output.grid == SCALARS else GridCheck)(grids[output.grid])
        series += _records(run, output, (), forcing, files, check).values()
    _placed(series, forcing, record_units(run, forcing.cycle))


def _producer(run: RunSpec, component: str) -> ComponentSpec:
    producers = [name for name, spec in run.components.items() if spec.outputs]
    if component not in producers:
        raise ConfigError(
            f'No component "{component}" has outputs. {suggestion(component, producers)}'
        )
    return run.components[component]


def _variables(spec: ComponentSpec, component: str, forcing: Forcing) -> list[str]:
    """The variables that are put. Raises ConfigError if an option names any other."""
    names = [name for output in spec.outputs.values() for name in output.fields]
    for name in forcing.variables.keys() - names:
        raise ConfigError(f'--variable: {component} has no "{name}". {suggestion(name, names)}')
    variables = list(map(forcing.variable, names))
    for option, named in ("--stamped", forcing.stamped_by_variable), ("--total", forcing.totals):
        for name in named.keys() - variables:
            raise ConfigError(
                f'{option}: no variable "{name}" is put. {suggestion(name, variables)}'
            )
    return variables


def _grids(
    spec: ComponentSpec,
    forcing: Forcing,
    files: Files,
    vectors: Mapping[str, Sequence[tuple[str, ...]]],
    narrow: Narrow,
    masking: Callable[[str], Masking],
) -> tuple[dict[str, Grid], dict[str, Ints], set[str]]:
    """The run file's grids, or else those of the data.

    Also the cells of those that are narrowed, and the names of those that the records mask.
    """
    variables: dict[str, list[Variable]] = {}
    for key, output in spec.outputs.items():
        for name, field_spec in output.fields.items():
            variable = forcing.variable(name)
            paths = files[variable]
            with open_file(paths[0]) as file:
                component = stated_component(file, variable, field_spec)
                is_named = bool(field_spec.standard_name or file.text(variable, "standard_name"))
            partners = [other for pair in vectors[key] if name in pair for other in pair]
            vector = tuple(map(forcing.variable, partners))
            found = Variable(variable, paths, component, vector, is_named)
            variables.setdefault(output.grid, []).append(found)
    grids, regions, by_data = {}, {}, set()
    for name, found_on in variables.items():
        if name == SCALARS:
            grids[name] = scalar_grid()
            continue
        try:
            grids[name], cells = grid_for(
                spec.grids.get(name), found_on, partial(narrow, name), masking(name)
            )
        except HiddenValues as error:
            error.grid = name
            raise
        if cells is not None:
            regions[name] = cells
        if is_masked_by_data(spec.grids.get(name), found_on):
            by_data.add(name)
    return grids, regions, by_data


def _records(
    run: RunSpec,
    output: OutputSpec,
    vectors: Vectors,
    forcing: Forcing,
    files: Files,
    check: GridCheck,
) -> dict[str, list[Record]]:
    records = {}
    for name, spec in output.fields.items():
        variable = forcing.variable(name)
        records[name] = find_records(run, files[variable], variable, spec, check, forcing.cycle)
    check_together(found[0].field for found in records.values())
    for x, y in vectors:
        check_vector(records[x][0].field, records[y][0].field)
    return records


def _eastward(records: Mapping[str, list[Record]], grid: Grid) -> set[str]:
    names = {n for n, r in records.items() if r[0].field.component in ("eastward", "northward")}
    has_angle = names and grid.cells([]).angle is not None
    return names if has_angle and turns(grid.cells().angle) else set()


def _placed(series: list[list[Record]], forcing: Forcing, units: str) -> list[list[Record]]:
    words = forcing.stamped_by_variable, forcing.totals, forcing.between
    return placed(series, forcing.stamped, units, *words)


def _as_put(
    records: list[Record], output: OutputSpec, between: Between, units: str
) -> list[Record]:
    if not is_held(records, between):
        return records
    records = with_own_periods(adjoining(records, units), units)
    records = without_part_totals(records, output.every, units)
    refuse_other_periods(records, output.every, units)
    return records


def _origin(dated: list[list[Record]], stated: str) -> int:
    """In a run with no start, time 0 is by default when all the series have begun."""
    refuse_mixed_calendars(chain.from_iterable(dated))
    if not (stated and dated):
        return max((found[0].begin for found in dated), default=0)
    try:
        return seconds_at(stated, calendar := dated[0][0].calendar)
    except (ValueError, OverflowError):
        raise ConfigError(
            f'--origin: "{stated}" is no date of the files\' {calendar} calendar. Write it like '
            "2030-01-01 or 2030-01-01T06:00."
        ) from None


def _last_time(run: RunSpec, series: Mapping[Series, OutputSpec], forcing: Forcing) -> int:
    """`series` has the output in which each is put."""
    last = forcing.until
    if run.end:  # No put or checkpoint comes later than this.
        end = max((output.boundary(run.end) for output in series.values()), default=run.end)
        last = end - 1 if last is None else min(last, end - 1)
    if last is None:
        last = min((one.span[1] for one in series if one.span), default=None)
    if last is None:
        raise ConfigError("These files never run out. Give the last time to put with --until.")
    return last


def _last_put(run: RunSpec, output: OutputSpec, last: int) -> int:
    own = min(last, output.boundary(run.end) - 1) if run.end else last
    return max(own - own % output.every, min(own, run.begin))


def _require_the_record_before(run: RunSpec, one: Series, first: int) -> None:
    """Only where the run begins may the first record stand alone for all of its bounds."""
    if one.span and run.begin < one.span[0] and first < one.first_mark:
        raise ConfigError(
            f'"{one.variable}" is put from {time_label(run, first)}, and until '
            f"{time_label(run, one.first_mark)} its values depend on the record before "
            f"{one.records[0]}. Give that record's file too."
        )


def _require_the_record_after(run: RunSpec, one: Series, output: OutputSpec, last: int) -> None:
    """Nor may the last, if the run is known to go on past its bounds."""
    if not (one.span and run.end) or one.last_mark is None:
        return
    goes_on = _last_put(run, output, output.boundary(run.end)) > one.span[1]
    if goes_on and _last_put(run, output, last) > one.last_mark:
        raise ConfigError(
            f'"{one.variable}" is put past {time_label(run, one.last_mark)}, where its values '
            f"depend on the record after {one.records[-1]}. Give that record's file too."
        )


def _refuse_uncovered(run: RunSpec, one: Series, output: OutputSpec, first: int, last: int) -> None:
    """Of the puts from `first` to `last`."""
    last_put = _last_put(run, output, last)
    is_all_put = first > max(last_put, run.begin)
    if one.span and not (is_all_put or one.span[0] <= first <= last_put <= one.span[1]):
        has, needs = (
            [time_label(run, t) for t in ts] for ts in (one.span, (first, max(last_put, first)))
        )
        raise ConfigError(
            f'"{one.variable}" covers {has[0]} to {has[1]}, but the run needs {needs[0]} to '
            f"{needs[1]}. Give more files, change the run's `start`, or repeat a climatology with "
            "--cycle 1y. If this job ends sooner, give its last put with --until."
        )
