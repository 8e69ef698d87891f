"""The archiver and the viewer have their grids in their commands, which may otherwise change."""

import re
from contextlib import suppress
from pathlib import Path

import numpy as np

from gridlink.apps.choices import chosen_grid, is_size
from gridlink.config.cuts import own_program
from gridlink.config.spec import SCALARS, ComponentSpec, RunSpec
from gridlink.errors import ConfigError
from gridlink.grids.cells import Cells
from gridlink.launch import locks
from gridlink.launch.edits.handover import has_store
from gridlink.launch.edits.plans import last_ranks
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.wire.folder import RunFolder


def refuse_other_grids(run: RunSpec, folder: RunFolder, home: Path) -> None:
    """Before the job, which their joins would end. `home` is the run file's folder."""
    stored = folder.manifest().run.components if has_store(folder) else {}
    for name in stored.keys() & run.components.keys():
        spec = run.components[name]
        is_edited = own_program(spec) and _options(spec) != _options(stored[name])
        if is_edited and any(_differs(spec, home, each) for each in _joined_with(folder, name)):
            raise ConfigError(
                f"the command of {name} has another grid than the one that it joined with. Put "
                "the old --grid and --region back. Or give the component a new name, and an "
                "archiver another --out as well."
            )


def _options(spec: ComponentSpec) -> list[str]:
    found = (
        re.search(rf"--{key}[=\s]+['\"]?([^\s'\";]+)", spec.command) for key in ("grid", "region")
    )
    return [each[1] if each else "" for each in found]


def _joined_with(folder: RunFolder, name: str) -> list[Cells]:
    with suppress(ConfigError, LookupError):  # It has not joined, or the job says what is wrong.
        if not locks.running(folder):
            (stored_run := StoredRun(folder)).open_states(after_a_crash=True)
            shares = last_ranks(stored_run, name)[0].grids
            return [share.cells for grid, share in shares.items() if grid != SCALARS]
    return []


def _differs(spec: ComponentSpec, home: Path, cells: Cells) -> bool:
    """False if only the shell could tell."""
    size, region = _options(spec)
    is_regular, file = is_size(size), home / (spec.cwd or "") / size
    with suppress(ConfigError):
        if is_regular and (grid := chosen_grid(size, region)):
            return not all(map(np.array_equal, (grid.lon, grid.lat), (cells.lon, cells.lat)))
        if file.is_file() and (grid := chosen_grid(str(file))):
            return grid.shape != cells.shape
    return False
