"""A run, as a program outside it sees it. `gridlink.RunHandle` is public."""

import os
from collections.abc import Mapping
from contextlib import AbstractContextManager, nullcontext, suppress
from math import inf
from pathlib import Path
from typing import TYPE_CHECKING, Any

from gridlink.client import admin
from gridlink.client.finality import await_finality
from gridlink.client.joining.stored_grids import (
    has_joined,
    kept_grids,
    stored_cells,
    stored_grids,
)
from gridlink.client.latest import latest
from gridlink.client.link import Link
from gridlink.config import runfile
from gridlink.config.spec import ComponentSpec, RunSpec
from gridlink.edits import earlier_states
from gridlink.errors import ConfigError
from gridlink.folder import locks, stop_note
from gridlink.grids.arrays import Bools
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.plan.vectors_and_totals import why_no_shares
from gridlink.upgrade.grids import deferring_refusals
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import STOPPED
from gridlink.wire.report import ProgressSummary
from gridlink.wire.status import Status

if TYPE_CHECKING:
    import xarray


class RunHandle:
    """The run in a folder. A question for its brokers raises `Timeout` if they do not answer."""

    def __init__(self, folder: str | os.PathLike[str] | RunFolder) -> None:
        self._folder = folder if isinstance(folder, RunFolder) else RunFolder(folder)

    @property
    def path(self) -> Path:
        return self._folder.path

    @property
    def exists(self) -> bool:
        """Whether a run has ever been started in the folder."""
        return self._folder.manifest_file.exists()

    @property
    def stopped(self) -> bool:
        return self._folder.stopped_file.exists()

    @property
    def failure(self) -> str:
        """What stopped the last job, if that failed or was cut short."""
        note = stop_note.read(self._folder)
        return note.error or (note.failed and f"machine {note.failed} failed or was lost")

    @property
    def ending(self) -> stop_note.Ending:
        """How its supervisor ended the last job. It is empty after `gridlink down`."""
        return stop_note.read(self._folder).ending

    def raise_if_stopped(self) -> None:
        """Raises `RunStopped`, as a rank's call would."""
        if self.stopped:
            raise STOPPED.error()

    def await_finality(self, link: Link) -> None:
        """For a guest that has made its last read: wait while this job may yet rewind past that."""
        await_finality(link)

    def spec(self) -> RunSpec:
        """The resolved run file."""
        return self._folder.manifest().run

    def earlier_specs(self) -> list[RunSpec]:
        """The run file before each edit, for as long as the folder keeps that state."""
        found = []
        for state in self.spec().earlier or ():
            with suppress(ConfigError):
                place = RunFolder(self.path / f"{earlier_states.PREFIX}{state.number}")
                found.append(place.manifest().run)
        return found

    def guest_spec(
        self, name: str, inputs: Mapping[str, Mapping[str, Any]], ranks: int = 1
    ) -> ComponentSpec:
        """What `link.spec` would be after `attach` with these arguments."""
        return runfile.guest(self.spec(), name, ranks, inputs, why_no_shares)

    def token(self) -> str:
        """The run's secret."""
        return self._folder.token()

    def log_file(self, name: str) -> Path:
        """Of a broker or a component."""
        return self._folder.log_file(name)

    def hold(self) -> None:
        """From now on `path` follows this run, even if another takes its folder's name."""
        self._folder.hold()

    @property
    def removed(self) -> bool:
        """Whether a held folder has been deleted or emptied."""
        return self._folder.removed

    def displacement(self) -> str:
        """What has become of a held folder, in words, unless it is where it was."""
        return self._folder.displacement()

    def status(self, timeout: float = 10) -> Status:
        """What `gridlink status --json` prints. Every broker is asked, so poll it gently."""
        return admin.status(self._folder, timeout)

    def last_status(self) -> Status:
        """The status that was saved when the run stopped."""
        return admin.last_status(self._folder)

    def last_detached(self) -> set[str]:
        """The components that were detached as the run stopped, even where no status was kept."""
        if (noted := stop_note.read(self._folder).detached) is not None:
            return set(noted)
        return {each.name for each in self.last_status().components if each.detached}

    def progress(self, timeout: float = 10) -> ProgressSummary:
        """How far each output has been put. It may be some seconds old, but is cheap."""
        return admin.progress(self._folder, timeout)

    def latest(self, output: str, timeout: float = 60) -> "xarray.Dataset":
        """The newest whole put of `COMPONENT.OUTPUT`, on its own grid. It holds nobody up."""
        return latest(self._folder, output, timeout)

    def cuts(self, timeout: float = 10) -> list[int]:
        """The times to which the run can be rewound, besides its beginning. It may be stopped."""
        if locks.running(self._folder) or not self._folder.store_file.exists():
            return list(admin.browse(self._folder, timeout).cuts())
        from gridlink.launch.rewind import cuts

        return [cut for cut in cuts(self._folder) if cut > self.spec().begin]

    def grid(self, component: str, name: str = "", timeout: float = inf) -> Grid:
        """A component's grid. It waits until all its ranks have joined."""
        return admin.grid(self._folder, component, name, timeout)

    @property
    def has_unchecked_grids(self) -> bool:
        """Whether it was begun before grids were checked. It keeps them as they were read."""
        return self._folder.manifest().has_unchecked_grids

    def reading_grids(self) -> AbstractContextManager[None]:
        """Within this, a grid that the run may have been begun on is made, not refused.

        Pass what is made to `kept_grids`, which refuses it if the run was not.
        """
        return deferring_refusals() if self.has_unchecked_grids else nullcontext()

    def kept_grids(self, component: str, grids: Mapping[str, Grid]) -> Mapping[str, Grid]:
        """The grids as `join` will take them, for a program that must know before it joins."""
        return kept_grids(self._folder, component, grids)

    def has_joined(self, component: str) -> bool:
        """Whether all its ranks have, in this job or an earlier one."""
        has_brokers = self._folder.cards() or self._folder.seeds(self._folder.manifest())
        return bool(has_brokers) and has_joined(self._folder, component)

    def stored_grids(self, component: str) -> dict[str, set[str]]:
        """By name, the digests of the grids that it has joined with, and so must again."""
        return stored_grids(self._folder, component)

    def stored_cells(self, component: str) -> dict[str, Cells]:
        """By grid, the cells that it has joined with. Empty until all its ranks have."""
        return stored_cells(self._folder, component)

    def covers(self, timeout: float = 10) -> dict[tuple[str, str], Bools]:
        """By component and grid, a coarse longitude-latitude map of where its cells lie.

        A component is left out until all its ranks have joined.
        """
        return admin.covers(self._folder, timeout)

    def detach(self, consumer: str, timeout: float = 10) -> None:
        """Ends its reads, so that it no longer holds up its producers."""
        admin.detach(self._folder, consumer, timeout)

    def up(
        self,
        run_file: str | os.PathLike[str],
        brokers: int | None = None,
        simulate_machines: bool = False,
    ) -> None:
        """As `gridlink up`."""
        from gridlink.launch import local

        local.up(
            runfile.load(Path(run_file), why_no_shares), self._folder, brokers, simulate_machines
        )

    def local_brokers(self) -> list[str]:
        """The names of the brokers that `up` has started, for `GRIDLINK_BROKER`."""
        return self._folder.manifest().local

    def down(self) -> None:
        """As `gridlink down`."""
        from gridlink.launch import local

        local.down(self._folder)
