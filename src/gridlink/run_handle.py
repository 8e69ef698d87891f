"""A run, as a program outside it sees it. `gridlink.RunHandle` is public."""

import os
from collections.abc import Callable, Collection, Mapping
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from math import inf
from pathlib import Path
from typing import TYPE_CHECKING, Any

from gridlink.client import admin
from gridlink.client.finality import await_finality
from gridlink.client.join import joining_as
from gridlink.client.joining.mask_gate import note_masks
from gridlink.client.joining.stored_grids import (
    carried_spec,
    has_joined,
    joined_cells,
    kept_grids,
    may_remask,
    stored_cells,
    stored_grids,
)
from gridlink.client.latest import latest
from gridlink.client.link import Link
from gridlink.client.presence import claimant_of, fence_for
from gridlink.client.sourceless import sourceless_ranks
from gridlink.config import runfile
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.mask_readers import mask_readers
from gridlink.config.spec import ComponentSpec, RunSpec
from gridlink.edits import earlier_states
from gridlink.edits.past_guests import guest_inputs, guest_mask_readers
from gridlink.errors import ConfigError
from gridlink.folder import locks, stop_note
from gridlink.folder.past import past_of
from gridlink.folder.stored_run import StoredRun
from gridlink.folder.unsaved_at_stop import unsaved_at_stop
from gridlink.grids.arrays import Bools
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.launch.supervision import notice, staying
from gridlink.plan.vectors_and_totals import why_no_shares
from gridlink.upgrade.archive_drafts import StoredDrafts
from gridlink.upgrade.grids import Reading, deferring_refusals, readings
from gridlink.upgrade.lives import EarlierFolder
from gridlink.util import signals
from gridlink.util.fence import Fence
from gridlink.util.outside.claims import Claimant
from gridlink.util.starts import Past
from gridlink.wire import widening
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
        self._stored_rewinds: tuple[object, tuple[int, ...]] = [], ()

    @property
    def path(self) -> Path:
        return self._folder.path

    @property
    def given_path(self) -> Path:
        """What `path` is until a held folder is moved."""
        return self._folder.given_path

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

    @property
    def notice(self) -> str:
        """Why `gridlink run` is ending its tasks just now, if for a failure or a rewind."""
        return notice.read(self._folder)

    def raise_if_stopped(self) -> None:
        """Raises `RunStopped`, as a rank's call would."""
        if self.stopped:
            raise STOPPED.error()

    def claimant(self, timeout: float = 10) -> Claimant:
        """The run's folder, as its archives and recordings see it."""
        return claimant_of(self._folder, partial(self.past, timeout))

    def fence(self, link: Link, folder: Path, passes: str) -> tuple[Claimant, Fence]:
        """A way into the folder that is closed to this link once another has its rank."""
        return fence_for(link, self.claimant(link.run.stalled), folder, passes)

    def earlier_folder(self) -> EarlierFolder:
        """What the folder knows of the archivers of earlier releases."""
        return EarlierFolder(self._folder)

    def await_finality(self, link: Link) -> None:
        """For a guest that has made its last read: wait while this job may yet rewind past that."""
        await_finality(link)

    def past(self, timeout: float = 10) -> Past:
        """Its seal name, and every start and rewind. A stopped run's folder knows them too."""
        return past_of(self._folder, timeout)

    @property
    def is_sealed(self) -> bool:
        """Whether the folder is the one that last started the run, and no copy or restore of it."""
        return self._folder.is_sealed()

    def has_other_folder_at(self, path: str | os.PathLike[str]) -> bool:
        """Whether this run's original, or a copy or a backup of it, lies at that path."""
        return self._folder.has_other_folder_at(Path(path))

    def grid_digests(self) -> set[str]:
        """Of all the grids that components have joined with, also with no brokers."""
        is_stored = self._folder.store_file.exists() and not locks.running(self._folder)
        view = StoredRun(self._folder).view if is_stored else None
        found = (stored_grids(self._folder, name, view) for name in self.spec().components)
        return {digest for grids in found for digests in grids.values() for digest in digests}

    def guest_inputs(self, name: str) -> list[tuple[Coupling, set[str]]]:
        """The inputs of that name of the last few guests, also before edits. With their grids."""
        return guest_inputs(self._folder, name)

    def mask_reader(self, component: str, grid: str) -> str:
        """An input whose values a wider mask of that grid would change, and how. Or "".

        Past guests count, since a stop drops all guests, and some attach again in later jobs.
        """
        run, key = self.spec().components, f"{component}.{grid}"
        for name, spec in run.items():
            if reader := mask_readers(run, name, spec).get(key):
                return reader
        return guest_mask_readers(self._folder).get(key, "")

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

    @property
    def is_apart(self) -> bool:
        """Whether it is one machine's own folder, of a run whose machines share none."""
        identity = self._folder.manifest().identity
        return bool(identity and not identity.run)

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

    def unsaved_at_stop(self, link: Link) -> dict[str, int] | None:
        """By "component.output", the first put not saved at the stop that ended `link`'s job.

        None if this machine has no record of that stop.
        """
        return unsaved_at_stop(self._folder, link)

    def stored_rewinds(self) -> tuple[int, ...]:
        """A stopped run's, which `last_status` may lack. Empty if the folder has no records."""
        store = self._folder.store_file
        files = (file.stat() for file in sorted(self.path.glob(f"{store.name}*")))
        version = [(each.st_ino, each.st_ctime_ns, each.st_size) for each in files]
        if version and version != self._stored_rewinds[0]:
            self._stored_rewinds = version, StoredRun(self._folder).view.run.rewinds
        return self._stored_rewinds[1]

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

    def earlier_readings(self) -> list[Reading]:
        """How else its grids' files may have been read. Use only what `stored_grids` names."""
        return readings(unchecked=False)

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

    def joined_cells(self, component: str) -> dict[str, Cells]:
        """As `stored_cells`, but empty until all its ranks have joined since the last edit."""
        return joined_cells(self._folder, component)

    def carried_spec(self, component: str) -> ComponentSpec | None:
        """What it was before, in a job to which an edit or `--redecompose` carried its steps."""
        return carried_spec(self._folder, component)

    def request_widening(self) -> None:
        """Asks the run's next start for a carryover, without which no mask can widen."""
        widening.request(self.path).touch()

    def note_widening(self, narrow: str, wide: Grid) -> None:
        """After a carryover, a `join` takes `wide` for the grid with the digest `narrow`."""
        widening.note(self.path, narrow, wide.digest)

    def may_remask(self, component: str) -> bool:
        """Whether the last edit was made with `--remask`, after the component had joined."""
        return may_remask(self._folder, component)

    def note_remasking(self, component: str, name: str, grid: Grid) -> None:
        """Under `--remask`, adds the component's last grid of that name to the `lineage`."""
        if self.may_remask(component):
            for digest in self.stored_grids(component).get(name, set()) - {grid.digest}:
                widening.note(self.path, digest, grid.digest, widening.REMASKED)

    def lineage(self, grid: Grid) -> list[str]:
        """Its digest, and then those that it had under earlier masks."""
        return widening.lineage(self.path, grid.digest, widening.REMASKED)

    def covers(self, timeout: float = 10) -> dict[tuple[str, str], Bools]:
        """By component and grid, a coarse longitude-latitude map of where its cells lie.

        A component is left out until all its ranks have joined.
        """
        return admin.covers(self._folder, timeout)

    def sourceless_ranks(
        self, component: str, input: str, timeout: float = 10, since: int | None = None
    ) -> set[int]:
        """Those for which `has_sources(input)` is false. `Timeout` until the input is planned.

        The producer's earlier masks count too, if any read `since` that time has their puts.
        """
        return sourceless_ranks(self._folder, component, input, timeout, since)

    def detach(self, consumer: str, timeout: float = 10) -> None:
        """Ends its reads, so that it no longer holds up its producers."""
        admin.detach(self._folder, consumer, timeout)

    def forgo_reads(self, link: Link, input: str, until: int) -> None:
        """Before the link closes. Its reads before that time count as made, though not yet put."""
        served = couplings(link.run.components)
        with signals.held, link._turns:
            for cursor in link._inputs[input].cursors:
                cursor.skip_to(served[cursor.coupling.key].first_at(until))

    def declare_timeless(self, component: str) -> None:
        """Says that it keeps no state, so that the run may be rewound without its checkpoints."""
        admin.declare_role(self._folder, component, "stand-in")

    def declare_eastward(self, component: str, fields: Mapping[str, set[str]]) -> None:
        """Names, by output, components that ignore the grid's angle. No guest may pair them."""
        admin.declare_eastward(self._folder, component, fields)

    def declare_regional(self, component: str) -> None:
        """Says that it will join with a region of its grid, outside which no guest may read."""
        admin.declare_regional(self._folder, component)

    def declare_masking(self, component: str) -> None:
        """Says that a later job may need a wider mask, so no rank begins one before it joins."""
        note_masks(self._folder, component)

    def declare_archiver(self, component: str) -> None:
        """Says that it writes every saved step, in the fields and units that the step had."""
        admin.declare_role(self._folder, component, "archive")

    def as_archiver(self) -> AbstractContextManager[None]:
        """A link that is made within it gets each saved step in the units that the step had."""
        return joining_as("archive")

    def as_viewer(self) -> AbstractContextManager[None]:
        """A link that is made within it may read past a stand-in's region, as missing cells."""
        return joining_as("viewer")

    def as_stand_in(self) -> AbstractContextManager[None]:
        """A link that is made within it throws its reads away, so it needs no areas for them."""
        return joining_as("stand-in")

    def stored_drafts(self, work: Path, changed: Callable[[str], Collection[str]]) -> StoredDrafts:
        """What an earlier release's archiver left half written in that work folder."""
        return StoredDrafts(work, changed)

    def declare_staying(self, component: str, has_ended: bool = False) -> None:
        """Asks `gridlink run` to leave this consumer running when the job fails or finishes."""
        staying.declare(self._folder, component, has_ended)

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
