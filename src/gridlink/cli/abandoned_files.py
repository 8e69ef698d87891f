"""What the commands that start or rewind a run do for its archives and recordings.

A guest archiver that has finished hears of no rewind, so these commands move its files.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from gridlink import RunHandle
from gridlink.apps.archive import hooks
from gridlink.errors import GridlinkError
from gridlink.folder import outside_files, stop_note
from gridlink.util.outside import manifest, notes
from gridlink.util.outside.claims import is_recording
from gridlink.util.outside.stretches import EARLIER
from gridlink.wire.folder import RunFolder


def prepare(handle: RunHandle) -> None:
    """Before a start or a rewind. A copy forgets the folders that its original holds, and an
    earlier release's archives are given their manifests. Any fault is left to the start to tell."""
    with suppress(GridlinkError, OSError):
        for root in notes.known_folders(handle.path) if handle.exists else ():
            with suppress(GridlinkError, OSError):
                if _is_the_originals(handle, root):
                    notes.forget_folder(handle.path, root)
                elif _lacks_pages(root) and not (hooks.is_apart(handle) or is_recording(root)):
                    from gridlink.apps.archive.retired import convert

                    convert(handle, root)


def _is_the_originals(handle: RunHandle, root: Path) -> bool:
    holders = (page.holder for name in manifest.names(root) if (page := manifest.read(root, name)))
    if not any(
        each.folder and hooks.has_other_folder_at(handle, os.fsdecode(each.folder))
        for each in holders
    ):
        return False
    claims = [*outside_files.claims(RunFolder(handle.path), hooks.claimant(handle), root)]
    return bool(claims) and all(claim.past.starts and claim.original() for claim in claims)


def _lacks_pages(root: Path) -> bool:
    pages = (manifest.read(root, each.stem) for each in root.glob(".gridlink/*.writers"))
    return any(page is None or page.holder.start == EARLIER for page in pages)


def take_back(handle: RunHandle) -> None:
    if any(map(os.path.exists, notes.known_folders(handle.path))):
        from gridlink.apps.archive.retired import take_back_elsewhere

        take_back_elsewhere(handle, hooks.claimant(handle))


@contextmanager
def taking_back(handle: RunHandle) -> Iterator[None]:
    """Around a job, which may rewind by itself. If its folder is lost, it has said so."""
    prepare(handle)
    folder = RunFolder(handle.path)
    last = stop_note.read(folder).generation
    try:
        yield
    finally:
        with suppress(GridlinkError, OSError):
            # A machine's own folder may have missed rewinds, unless it saw this job end.
            if handle.stopped and (
                not hooks.is_apart(handle) or stop_note.read(folder).generation > last
            ):
                take_back(handle)
