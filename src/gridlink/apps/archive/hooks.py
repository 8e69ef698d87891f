"""What the archiver arranges with a run, beyond the public interface."""

import os
from collections.abc import Callable, Collection
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path

from gridlink import RunHandle
from gridlink.apps import mask_hooks
from gridlink.client import admin, sourceless
from gridlink.client.join import joining_as
from gridlink.client.joining.stored_grids import stored_grids
from gridlink.client.link import Link
from gridlink.client.presence import claimant_of, fence_for
from gridlink.config.coupling import Coupling
from gridlink.edits import past_guests
from gridlink.folder import locks
from gridlink.folder import unsaved_at_stop as unsaved
from gridlink.folder.past import past_of
from gridlink.folder.stored_run import StoredRun
from gridlink.grids.grid import Grid
from gridlink.upgrade.archive_drafts import StoredDrafts
from gridlink.upgrade.lives import EarlierFolder
from gridlink.util.fence import Fence
from gridlink.util.outside.claims import Claimant
from gridlink.util.starts import Past
from gridlink.wire import widening


def given_path(handle: RunHandle) -> Path:
    """What `handle.path` is until a held folder is moved."""
    return handle._folder.given_path


def claimant(handle: RunHandle, timeout: float = 10) -> Claimant:
    """The run's folder, as its archives and recordings see it."""
    return claimant_of(handle._folder, partial(past, handle, timeout))


def fence(handle: RunHandle, link: Link, folder: Path, passes: str) -> tuple[Claimant, Fence]:
    """A way into the folder that is closed to this link once another has its rank."""
    return fence_for(link, claimant(handle, link.run.stalled), folder, passes)


def earlier_folder(handle: RunHandle) -> EarlierFolder:
    """What the folder knows of the archivers of earlier releases."""
    return EarlierFolder(handle._folder)


def past(handle: RunHandle, timeout: float = 10) -> Past:
    """The run's seal name, and every start and rewind. A stopped run's folder knows them too."""
    return past_of(handle._folder, timeout)


def has_other_folder_at(handle: RunHandle, path: str | os.PathLike[str]) -> bool:
    """Whether this run's original, or a copy or a backup of it, lies at that path."""
    return handle._folder.has_other_folder_at(Path(path))


def grid_digests(handle: RunHandle) -> set[str]:
    """The digests of all the grids that components have joined with, also with no brokers."""
    is_stored = handle._folder.store_file.exists() and not locks.running(handle._folder)
    view = StoredRun(handle._folder).view if is_stored else None
    found = (stored_grids(handle._folder, name, view) for name in handle.spec().components)
    return {digest for grids in found for digests in grids.values() for digest in digests}


def guest_inputs(handle: RunHandle, name: str) -> list[tuple[Coupling, set[str]]]:
    """The inputs of that name of the last few guests, also before edits. With their grids."""
    return past_guests.guest_inputs(handle._folder, name)


def is_apart(handle: RunHandle) -> bool:
    """Whether it is one machine's own folder, of a run whose machines share none."""
    identity = handle._folder.manifest().identity
    return bool(identity and not identity.run)


def unsaved_at_stop(handle: RunHandle, link: Link) -> dict[str, int] | None:
    """By "component.output", the first put not saved at the stop that ended `link`'s job.

    None if this machine has no record of that stop.
    """
    return unsaved.unsaved_at_stop(handle._folder, link)


def note_remasking(handle: RunHandle, component: str, name: str, grid: Grid) -> None:
    """Under `--remask`, adds the component's last grid of that name to the `lineage`."""
    if mask_hooks.may_remask(handle, component):
        for digest in handle.stored_grids(component).get(name, set()) - {grid.digest}:
            widening.note(handle.path, digest, grid.digest, widening.REMASKED)


def lineage(handle: RunHandle, grid: Grid) -> list[str]:
    """The grid's digest, and then those that it had under earlier masks."""
    return widening.lineage(handle.path, grid.digest, widening.REMASKED)


def sourceless_ranks(
    handle: RunHandle, component: str, input: str, timeout: float = 10, since: int | None = None
) -> set[int]:
    """The ranks for which `has_sources(input)` is false. `Timeout` until the input is planned.

    The producer's earlier masks count too, if any read `since` that time has their puts.
    """
    return sourceless.sourceless_ranks(handle._folder, component, input, timeout, since)


def declare_archiver(handle: RunHandle, component: str) -> None:
    """Says that it writes every saved step, in the fields and units that the step had."""
    admin.declare_role(handle._folder, component, "archive")


def as_archiver() -> AbstractContextManager[None]:
    """A link that is made within it gets each saved step in the units that the step had."""
    return joining_as("archive")


def stored_drafts(work: Path, changed: Callable[[str], Collection[str]]) -> StoredDrafts:
    """What an earlier release's archiver left half written in that work folder."""
    return StoredDrafts(work, changed)
