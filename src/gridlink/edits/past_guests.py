"""What guests have read. The records keep the last few that have left, until an edit."""

from collections.abc import Iterable, Iterator
from contextlib import suppress

from gridlink.client import admin
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.coupling import Coupling, inputs_of
from gridlink.config.mask_readers import MaskReaders, mask_readers
from gridlink.config.spec import EarlierState
from gridlink.edits.earlier_states import PREFIX
from gridlink.errors import GridlinkError
from gridlink.folder import locks
from gridlink.folder.stored_run import StoredRun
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


def guest_mask_readers(folder: RunFolder) -> MaskReaders:
    """Those of all the guests that the run has had. Each edit moves them into the manifest."""
    manifest = folder.manifest()
    found = dict(manifest.mask_readers)
    for view in _views(folder, manifest.run.earlier or ()):  # An earlier release's edit did not.
        for guest in filter(view.is_guest, view.components):
            found = mask_readers(view.spec.components, guest, view.specs[guest]) | found
    return found


def _views(folder: RunFolder, earlier: Iterable[EarlierState]) -> Iterator[ClusterMetadata]:
    """Those that can be had. A stopped machine's folder may have no records."""
    run = folder.manifest().run
    for place in folder, *(RunFolder(folder.path / f"{PREFIX}{s.number}") for s in earlier):
        with suppress(GridlinkError):
            if locks.running(place):
                yield admin.browse(place, max(20, run.lost))
            elif place.store_file.exists():
                yield StoredRun(place).view
