"""How far each output had got when a job was stopped, for a guest that the stop has dropped."""

import time
from contextlib import suppress

from gridlink.client import admin
from gridlink.client.link import Link
from gridlink.errors import ConfigError
from gridlink.launch import stop_note
from gridlink.wire.folder import RunFolder
from gridlink.wire.status import Status

_PAUSE = 0.1


def unsaved_at_stop(folder: RunFolder, link: Link) -> dict[str, int] | None:
    """By "component.output", the first put not saved. None if this machine has no record of it.

    A broker of shares writes its note as it exits, so a guest may hear of the stop before that.
    """
    deadline = time.monotonic() + link.run.lost
    while True:
        is_over = folder.stopped_file.exists() or time.monotonic() > deadline
        if (found := _recorded(folder, link)) is not None or is_over:
            return found
        time.sleep(_PAUSE)


def _recorded(folder: RunFolder, link: Link) -> dict[str, int] | None:
    generation = link._session.generation
    for file in folder.resumed_file, folder.stopped_file:
        if (note := stop_note.in_file(file)).generation >= generation:
            return note.unsaved
    with suppress(ConfigError):
        if (status := admin.last_status(folder)).generation >= generation:
            return _in_status(status, link)
    return None


def _in_status(status: Status, link: Link) -> dict[str, int]:
    unsaved: dict[str, int] = {}
    for rank in status.ranks:
        is_busy = rank.state != "closed" or rank.time is not None  # Or nobody needed its puts.
        spec = link.run.components.get(rank.component)
        for output in spec.outputs if spec and is_busy else ():
            key, t = f"{rank.component}.{output}", rank.outputs.get(output, 0)
            unsaved[key] = min(t, unsaved.get(key, t))
    return unsaved
