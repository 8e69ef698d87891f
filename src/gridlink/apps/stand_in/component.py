"""Joins as a component of the run file, and makes that component's calls from files."""

import heapq
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

import gridlink
from gridlink import Grid, Link
from gridlink.apps.dates import time_label
from gridlink.apps.stand_in.series import Between, Series, files_with, find_records
from gridlink.client.environment import find_rank
from gridlink.client.stored_field import GridCheck
from gridlink.config.spec import ComponentSpec, RunSpec
from gridlink.config.wording import suggestion
from gridlink.errors import ConfigError, EndOfStream
from gridlink.wire.folder import RunFolder

_CHECKPOINT, _PUT, _GET = range(3)
"""The order of the calls at one time."""


@dataclass(frozen=True)
class Forcing:
    files: Sequence[Path]
    variables: Mapping[str, str] = field(default_factory=dict)
    """By field, where the names differ."""
    between: Between = "linear"
    cycle: int = 0
    until: int | None = None

    def variable(self, name: str) -> str:
        return self.variables.get(name, name)


def stand_in(folder: RunFolder, component: str, forcing: Forcing) -> None:
    run = folder.manifest().run
    producers = [name for name, spec in run.components.items() if spec.outputs]
    if component not in producers:
        raise ConfigError(
            f'No component "{component}" has outputs. {suggestion(component, producers)}'
        )
    spec = run.components[component]
    names = [name for output in spec.outputs.values() for name in output.fields]
    for name in forcing.variables.keys() - names:
        raise ConfigError(f'--variable: {component} has no "{name}". {suggestion(name, names)}')
    rank = find_rank(component, spec.ranks)
    grids = _grids(spec, forcing)
    cells = {
        name: np.arange(grid.size * rank // spec.ranks, grid.size * (rank + 1) // spec.ranks)
        for name, grid in grids.items()
    }
    checks = {name: GridCheck(grid) for name, grid in grids.items()}
    records = {
        (key, name): find_records(
            run, forcing.files, forcing.variable(name), field_spec, checks[output.grid]
        )
        for key, output in spec.outputs.items()
        for name, field_spec in output.fields.items()
    }
    begins = [found[0].begin for found in records.values() if found[0].field.time_dimension]
    origin = 0 if run.start else max(begins, default=0)
    series: dict[str, dict[str, Series]] = {key: {} for key in spec.outputs}
    for (key, name), found in records.items():
        own = cells[spec.outputs[key].grid]
        series[key][name] = Series(found, own, origin, forcing.between, forcing.cycle)
    last = _last_time(run, [one for fields in series.values() for one in fields.values()], forcing)
    with gridlink.join(component, rank=rank, run=folder.path, grid=grids, cells=cells) as link:
        _serve(link, series, last)


def _grids(spec: ComponentSpec, forcing: Forcing) -> dict[str, Grid]:
    """The run file's grids, or else those of the data."""
    grids = {name: Grid.from_file(g.file, **g.options) for name, g in spec.grids.items()}
    for output in spec.outputs.values():
        if output.grid not in grids:
            variable = forcing.variable(next(iter(output.fields)))
            path = files_with(variable, forcing.files)[0]
            grids[output.grid] = Grid.from_file(path, variable=variable)
    spare = next(iter(grids.values()))  # inputs are thrown away, so any grid will do
    return {entry.grid: spare for entry in spec.inputs.values()} | grids


def _last_time(run: RunSpec, series: list[Series], forcing: Forcing) -> int:
    last = forcing.until
    if last is None:
        last = min((one.span[1] for one in series if one.span), default=None)
    if last is None:
        raise ConfigError("These files never run out. Give the last time to put with --until.")
    for one in series:
        if one.span and not one.span[0] <= 0 <= last <= one.span[1]:
            has, needs = ([time_label(run, t) for t in ts] for ts in (one.span, (0, max(last, 0))))
            raise ConfigError(
                f'"{one.variable}" covers {has[0]} to {has[1]}, but the run needs {needs[0]} to '
                f"{needs[1]}. Give more files, change the run's `start`, or use --cycle."
            )
    return last


def _serve(link: Link, series: Mapping[str, Mapping[str, Series]], last: int) -> None:
    spec, ended = link.spec, set()

    def calls(kind: int, name: str, first: int, every: int) -> Iterator[tuple[int, int, str]]:
        return ((t, kind, name) for t in range(first, last + 1, every))

    streams = [
        calls(kind, name, link.next_time(name), entry.every)
        for kind, entries in ((_PUT, spec.outputs), (_GET, spec.inputs))
        for name, entry in entries.items()
    ]
    if every := spec.checkpoint_every:
        streams.append(calls(_CHECKPOINT, "", link.restart_time + every, every))
    for t, kind, name in heapq.merge(*streams):
        if kind == _CHECKPOINT:
            link.checkpoint(t)
        elif kind == _PUT:
            link.put(name, t, {field: one.at(t) for field, one in series[name].items()})
        elif name not in ended:
            try:
                link.get(name, t)
            except EndOfStream:
                ended.add(name)
