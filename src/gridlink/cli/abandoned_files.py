"""A guest archiver that has finished hears of no rewind, so the commands that make one act."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from gridlink import RunHandle
from gridlink.apps.archive.folders import known_folders
from gridlink.errors import GridlinkError
from gridlink.launch import stop_note
from gridlink.wire.folder import RunFolder


def take_back(handle: RunHandle) -> None:
    if any(map(os.path.exists, known_folders(handle))):
        from gridlink.apps.archive.retired import take_back_elsewhere

        take_back_elsewhere(handle, handle.last_history)


@contextmanager
def taking_back(handle: RunHandle) -> Iterator[None]:
    """Around a job, which may rewind by itself. If its folder is lost, it has said so."""
    folder = RunFolder(handle.path)
    last = stop_note.read(folder).generation
    try:
        yield
    finally:
        with suppress(GridlinkError, OSError):
            # A machine's own folder may have missed rewinds, unless it saw this job end.
            if handle.stopped and (not handle.is_apart or stop_note.read(folder).generation > last):
                take_back(handle)
