"""What guests have read. The records keep the last few that have left, until an edit."""

from collections.abc import Iterable, Iterator
from contextlib import suppress

from gridlink.client import admin
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.coupling import Coupling, inputs_of
from gridlink.config.cuts import own_program
from gridlink.config.spec import EarlierState
from gridlink.errors import GridlinkError
from gridlink.launch import locks
from gridlink.launch.edits.earlier_states import PREFIX
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.wire.folder import RunFolder


def guest_inputs(folder: RunFolder, name: str) -> list[tuple[Coupling, set[str]]]:
    """Each with the digests of its grid."""
    found = []
    for view in _views(folder, folder.manifest().run.earlier or ()):
        for guest in filter(view.is_guest, view.components):
            if coupling := inputs_of(view.specs, guest).get(name):
                shards = view.footprints.get(guest, {}).values()
                grids = (shard.grids[coupling.input.grid] for shard in shards)
                found.append((coupling, {digest for each in grids for digest in each.digests}))
    return found


def recent_guest_inputs(folder: RunFolder, before_edit: bool) -> list[Coupling]:
    """Those of the guests since the last edit, and with `before_edit`, since the one before.

    Viewers are left out, since they keep no results.
    """
    earlier = (folder.manifest().run.earlier or ())[-1:] if before_edit else ()
    return [
        coupling
        for view in _views(folder, earlier)
        for guest in filter(view.is_guest, view.components)
        if own_program(view.specs[guest]) != "view"
        for coupling in inputs_of(view.specs, guest).values()
    ]


def _views(folder: RunFolder, earlier: Iterable[EarlierState]) -> Iterator[ClusterMetadata]:
    """Those that can be had. A stopped machine's folder may have no records."""
    run = folder.manifest().run
    for place in folder, *(RunFolder(folder.path / f"{PREFIX}{s.number}") for s in earlier):
        with suppress(GridlinkError):
            if locks.running(place):
                yield admin.browse(place, max(20, run.lost))
            elif place.store_file.exists():
                yield StoredRun(place).view
