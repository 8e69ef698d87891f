"""What can be told of a run from the grid files and map files that it names."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager

import numpy as np

from gridlink.config.coupling import Coupling, couplings
from gridlink.config.meaning import put_vectors
from gridlink.config.spec import SCALARS, RunSpec, Vectors
from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from gridlink.plan.field_groups import planes_of, width_of
from gridlink.plan.loss_search import refuse_losses
from gridlink.plan.losses.question import may_lose, totals_of
from gridlink.plan.onto_points import refuse_on_points
from gridlink.plan.registration import refuse_puts_on_points
from gridlink.plan.summary import reads_kept, storage_advice
from gridlink.plan.vectors_and_totals import lone_components, refuse_doubts, undeclared
from gridlink.regrid import mapfile
from gridlink.regrid.weights import weights

_Place = tuple[str, str]
"""A component, and one of its grids."""
_ASSUMED_CELLS = 10**6


def check_files(run: RunSpec) -> Iterator[str]:
    """Lines for people. Raises ConfigError for what the run would refuse."""
    grids: dict[_Place, Grid] = {}
    for component, spec in run.components.items():
        for name, source in spec.grids.items():
            key = _key((component, name))
            with _about(key):
                grid = grids[component, name] = Grid.from_file(source.file, **source.options)
                if any(output.grid == name for output in spec.outputs.values()):
                    refuse_puts_on_points(grid, name)
            yield f"{key}: shape {grid.shape}, {grid.mask.sum():,} of {grid.size:,} unmasked"
    for place, pairs in _vectors(run).items():
        listed = ", ".join(f"({x}, {y})" for x, y in pairs)
        yield f"{_key(place)}: vectors {listed} lie {_axes(grids.get(place))}"
    for coupling in couplings(run.components).values():
        origin = grids.get((coupling.producer, coupling.output.grid))
        goal = grids.get((coupling.consumer, coupling.input.grid))
        with _about(key := f"components.{coupling.consumer}.inputs.{coupling.name}"):
            if goal is not None and goal.is_of_points:
                refuse_on_points(coupling)
            notes = [*_notes(coupling, origin, goal)]
            if origin is not None and goal is not None and may_lose(coupling):
                refuse_losses(coupling, origin.cells(), goal.cells())
        yield from (f"{key}: {note}" for note in notes)
    yield from _kept_steps(run, grids)


def _kept_steps(run: RunSpec, grids: Mapping[_Place, Grid]) -> Iterator[str]:
    """Of the input whose replay takes the most room, if all together may outgrow a broker."""
    kept: dict[_Place, tuple[int, str]] = {}
    for coupling in couplings(run.components).values():
        if coupling.rereads and coupling.output.grid != SCALARS:
            grid = grids.get((coupling.producer, coupling.output.grid))
            cells = _ASSUMED_CELLS if grid is None else int(grid.mask.sum())
            reads = reads_kept(coupling, run.components[coupling.producer].checkpoint_every)
            size = (
                reads
                * cells
                * sum(planes_of(f) * width_of(f) for f in coupling.output.fields.values())
            )
            text = f"{coupling.key} may keep {reads:,} reads, or {size / 2**20:,.0f} MiB"
            output = coupling.producer, coupling.input.output
            found = size, text + " for a million cells" * (grid is None)
            kept[output] = max(kept.get(output, found), found)
    if advice := storage_advice(run, sum(size for size, _ in kept.values())):
        yield f"{max(kept.values())[1]}. {advice}"


def _key(place: _Place) -> str:
    return f"components.{place[0]}." + (f"grids.{place[1]}" if place[1] else "grid")


@contextmanager
def _about(key: str) -> Iterator[None]:
    try:
        yield
    except ConfigError as error:
        raise ConfigError(f"{key}: {error}") from None


def _vectors(run: RunSpec) -> dict[_Place, Vectors]:
    """On each grid that has any, by its own component's names."""
    found: list[tuple[_Place, Vectors]] = []
    for component, spec in run.components.items():
        for name, output in spec.outputs.items():
            found.append(((component, output.grid), put_vectors(run, component, name)))
    for coupling in couplings(run.components).values():
        found.append(((coupling.consumer, coupling.input.grid), coupling.vectors))
    merged: dict[_Place, dict[tuple[str, str], None]] = {}
    for place, pairs in found:
        merged.setdefault(place, {}).update(dict.fromkeys(pairs))
    return {place: tuple(pairs) for place, pairs in merged.items() if pairs}


def _axes(grid: Grid | None) -> str:
    if grid is None:
        return "east and north, unless the grid that is given to join has an angle"
    angle = grid.cells().unmasked().angle
    if angle is None:
        return "east and north: the grid has no angle"
    most = np.abs((angle + 180) % 360 - 180).max(initial=0)
    return f"along the grid's own x and y axes, which are turned by up to {most:.3g}° from east"


def _notes(coupling: Coupling, source: Grid | None, target: Grid | None) -> Iterator[str]:
    read = coupling.input
    if read.weights and (note := mapfile.unused(read.weights)):
        yield f"{read.weights}: {note}"
    amounts, lone = undeclared(coupling, read.fields), lone_components(coupling, read.fields)
    if source is None or target is None:
        for name in amounts:
            yield f'"{name}" must say extensive = true or false, unless both grids are the same.'
        for name in totals_of(coupling)[:1] if may_lose(coupling) else ():
            yield f'"{name}" needs `strays` if any of its cells lie on masked cells of the reader.'
        for name, other in lone:
            lack = (
                f'is read without "{other}"' if other else "is neither a magnitude nor in vectors"
            )
            yield f'"{name}" {lack}, which is refused if the grids\' axes differ.'
    elif read.weights or ((amounts or lone) and source.digest != target.digest):
        theirs, ours = source.cells().unmasked(), target.cells()
        if read.weights:
            rows = mapfile.read_rows(read.weights, theirs, ours)
        else:
            rows = weights("conservative", theirs, ours)
        refuse_doubts(coupling, read.fields, rows, theirs, ours)
