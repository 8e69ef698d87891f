"""Holds a run that began on a wrong grid at its saved steps, until the user accepts that grid.

Such a run cannot be corrected, since its steps and restart files are on the wrong grid.
"""

import logging
from collections.abc import Mapping
from contextlib import suppress
from functools import cached_property

import msgspec

from gridlink.client.net.session import Session
from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from gridlink.util.durable import write_whole
from gridlink.wire.folder import RunFolder

log = logging.getLogger(__name__)

_ACCEPTED = "keeps-old-grids"
"""This file in the run's folder records that the user has accepted the run's grids."""
LIMITS = "old-grid-limits.json"
"""This one has the first put of each output that a rank on a wrong grid may not read."""


def warn_of_old_grids(component: str, rank: int, grids: Mapping[str, Grid]) -> str:
    """Log what is wrong with the rank's grids, if anything is, and return it.

    Of ranks that each hold the whole grid, only the first logs it.
    """
    for grid in grids.values():
        if grid.fault:
            if rank == 0 or grid.held is not None:
                log.warning("%s %s", component, grid.fault)
            return f"{component} {grid.fault}"
    return ""


def accept_old_grids(folder: RunFolder) -> None:
    """Let the run make new steps from now on. A new run has no old grid, and needs no record."""
    if folder.manifest_file.exists():
        folder.secure()
        write_whole(folder.path / _ACCEPTED, b"")


def are_old_grids_accepted(folder: RunFolder) -> bool:
    return (folder.path / _ACCEPTED).exists()


def note_limits(folder: RunFolder, limits: Mapping[str, int]) -> None:
    """Record the limits of the outputs that have none yet, before an edit hides them."""
    if limits.keys() - (noted := noted_limits(folder)).keys():
        write_whole(folder.path / LIMITS, msgspec.json.encode({**limits, **noted}), 0o666)


def noted_limits(folder: RunFolder) -> dict[str, int]:
    with suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.json.decode((folder.path / LIMITS).read_bytes(), type=dict[str, int])
    return {}


class OldGridLimit:
    """Refuses the calls that would take a rank with a wrong grid past the saved steps."""

    def __init__(self, folder: RunFolder, session: Session) -> None:
        self._folder, self._session = folder, session

    def check_put(self, time: int, first_unsaved: int) -> None:
        if not self._is_lifted() and time >= first_unsaved:
            self._refuse()

    def check_get(self, coupling: Coupling, time: int) -> None:
        for part in () if self._is_lifted() else coupling.each_part():
            first_unsaved = self._first_unsaved.get(f"{part.producer}.{part.input.output}", 0)
            if part.window(time)[1] >= first_unsaved:
                self._refuse()

    def _is_lifted(self) -> bool:
        """Whether the user has accepted the grid. If so, no later call is checked."""
        if are_old_grids_accepted(self._folder):
            self._session.old_grid = ""
        return not self._session.old_grid

    @cached_property
    def _first_unsaved(self) -> dict[str, int]:
        """By output, the first put that any rank lacked when this release took the run over.

        After an edit the shards count every saved put as such, so the edit's note holds.
        """
        from gridlink.client import admin

        found: dict[str, int] = {}
        for rank in admin.status(self._folder, self._session.patience).ranks:
            for output in rank.outputs:
                key, time = f"{rank.component}.{output}", rank.inherited.get(output, 0)
                found[key] = min(time, found.get(key, time))
        with suppress(OSError):  # A full disk must not keep saved steps from being read.
            note_limits(self._folder, found)
        noted = noted_limits(self._folder)
        return {key: min(time, noted.get(key, time)) for key, time in found.items()}

    def _refuse(self) -> None:
        raise ConfigError(
            f"{self._session.old_grid.rstrip('.')}. Its saved steps can be read. To make new "
            "steps on that grid, give --keep-old-grid once to `gridlink run`, `up` or `broker`. "
            "Otherwise begin a new run."
        )
