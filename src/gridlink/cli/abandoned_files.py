"""A guest archiver that has finished hears of no rewind, so the commands that make one act."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from gridlink import RunHandle
from gridlink.apps.archive.folders import known_folders
from gridlink.errors import GridlinkError


def take_back(handle: RunHandle) -> None:
    if any(map(os.path.exists, known_folders(handle))):
        from gridlink.apps.archive.retired import take_back_elsewhere

        take_back_elsewhere(handle, handle.last_history)


@contextmanager
def taking_back(handle: RunHandle) -> Iterator[None]:
    """Around a job, which may rewind by itself. If its folder is lost, it has said so."""
    try:
        yield
    finally:
        with suppress(GridlinkError, OSError):
            if handle.stopped:
                take_back(handle)
