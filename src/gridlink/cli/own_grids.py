"""The archiver and the viewer have their grids in their commands, which may otherwise change."""

import re
from contextlib import suppress
from functools import cache
from pathlib import Path
from string import Template

import numpy as np

from gridlink import Grid
from gridlink.apps.archive.region import within
from gridlink.apps.choices import box_of, chosen_grid, is_size
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.spec import SCALARS, ComponentSpec, RunSpec, own_program
from gridlink.edits.handover import has_store
from gridlink.edits.plans import last_ranks
from gridlink.errors import ConfigError
from gridlink.folder import locks
from gridlink.folder.stored_run import StoredRun
from gridlink.grids.cells import Cells
from gridlink.plan.onto_points import refuse_on_points
from gridlink.plan.registration_set import whole_grid
from gridlink.wire.folder import RunFolder


def refuse_other_grids(run: RunSpec, folder: RunFolder, home: Path, remask: bool) -> None:
    """Before the job, which their joins would end. `home` is the run file's folder."""
    stored = folder.manifest().run.components if has_store(folder) else {}
    for name in stored.keys() & run.components.keys():
        spec = run.components[name]
        is_edited = own_program(spec) and _options(spec) != _options(stored[name])
        if not is_edited or locks.running(folder):
            continue
        if _has_other_grid(run, name, folder, home, remask):
            raise ConfigError(
                f"the command of {name} has another grid than the one that it joined with. Put "
                "the old --grid and --region back. Or give the component a new name, and an "
                "archiver another --out as well."
            )


def refuse_unfit_stations(run: RunSpec, home: Path) -> None:
    """What an archiver or a viewer whose --grid has stations would refuse when it starts."""
    for each in couplings(run.components).values():
        spec = run.components[each.consumer]
        if (program := own_program(spec)) in ("archive", "view") and each.input.grid != SCALARS:
            file = home / (spec.cwd or "") / _options(spec)[0]
            if file.is_file() and _has_stations(file):
                if program == "view":
                    raise ConfigError(
                        f"the --grid of {each.consumer} has stations, but the viewer draws maps. "
                        "Give it a size, as in --grid 720x360."
                    )
                refuse_on_points(each)


@cache
def _has_stations(file: Path) -> bool:
    with suppress(ConfigError):  # The program says what is wrong, unless its run began on it.
        return Grid.from_file(file).is_of_points
    return False


def _command(spec: ComponentSpec) -> str:
    """With the run file's variables, but for those that the command itself may set."""
    known = {k: v for k, v in (spec.env or {}).items() if f"{k}=" not in spec.command}
    return Template(spec.command).safe_substitute(known)


def _options(spec: ComponentSpec) -> list[str]:
    command = _command(spec)
    found = (re.search(rf"--{key}[=\s]+['\"]?([^\s'\";]+)", command) for key in ("grid", "region"))
    return [each[1] if each else "" for each in found]


def _has_other_grid(run: RunSpec, name: str, folder: RunFolder, home: Path, remask: bool) -> bool:
    with suppress(ConfigError, LookupError):  # It has not joined, or the job says what is wrong.
        (stored_run := StoredRun(folder)).open_states(after_a_crash=True)
        joined = last_ranks(stored_run, name)[0].grids
        for each in couplings(run.components).values():
            if each.consumer == name and each.input.grid in joined.keys() - {SCALARS}:
                grid = _asked_for(run.components[name], each, stored_run, home)
                cells = joined[each.input.grid].cells
                if grid and _differs(grid, cells):
                    return True
                if grid and not remask and _masks_other_cells(grid, each, stored_run, home):
                    return True
    return False


def _asked_for(spec: ComponentSpec, read: Coupling, stored: StoredRun, home: Path) -> Grid | None:
    """None if only the shell could tell, or if a viewer would keep the grid that it has."""
    (given, region), grid = _options(spec), None
    if is_size(given):
        return chosen_grid(given, region)
    if (file := home / (spec.cwd or "") / given).is_file():
        grid = chosen_grid(str(file))
    elif not given and (source := spec.grids.get(read.input.grid)):
        grid = Grid.from_file(source.file, **source.options)
    elif not given and own_program(spec) == "archive":
        grid = whole_grid([*last_ranks(stored, read.producer).values()], read.output.grid)
    if re.search(r"[$`]", _command(spec)) and not (given and region):
        return None
    return within(grid, box_of(region)) if grid and region else grid


def _masks_other_cells(grid: Grid, read: Coupling, stored: StoredRun, home: Path) -> bool:
    """By the command's doing, and not since a coast has moved, or after an earlier --remask."""
    name, view = read.consumer, stored.view
    old = _asked_for(view.specs[name], read, stored, home)
    if not old or view.components[name].registration == "open":
        return False
    joined = whole_grid([*last_ranks(stored, name).values()], read.input.grid)
    return not any(np.array_equal(grid.cells().mask, each.cells().mask) for each in (old, joined))


def _differs(grid: Grid, cells: Cells) -> bool:
    if grid.shape != tuple(cells.shape):
        return True
    own = grid.cells(cells.index)
    pairs = (own.lon, cells.lon), (own.lat, cells.lat)
    return any(a.shape == b.shape and not np.allclose(a, b, equal_nan=True) for a, b in pairs)
