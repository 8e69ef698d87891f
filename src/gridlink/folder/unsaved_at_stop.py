"""How far each output had got when a job was stopped, for a guest that the stop has dropped."""

import time
from contextlib import suppress

from gridlink.client.link import Link
from gridlink.errors import ConfigError
from gridlink.folder import locks, stop_note
from gridlink.folder.stored_run import StoredRun
from gridlink.wire.folder import RunFolder

_PAUSE = 0.2


def unsaved_at_stop(folder: RunFolder, link: Link) -> dict[str, int] | None:
    """By "component.output", the first put not saved. None if this machine has no record of it.

    A guest hears of the stop as it begins, and the record is made once the holders have halted.
    """
    began = time.monotonic()
    while True:
        waited = time.monotonic() - began
        if locks.running(folder):
            is_over = waited > link.run.stalled
        else:
            is_over = folder.stopped_file.exists() or waited > link.run.lost
        if (found := _recorded(folder, link._session.generation)) is not None or is_over:
            return found
        time.sleep(_PAUSE)


def _recorded(folder: RunFolder, generation: int) -> dict[str, int] | None:
    """Brokers that keep the coordinator's records in the folder write no note."""
    for file in folder.resumed_file, folder.stopped_file:
        if (note := stop_note.in_file(file)).generation >= generation:
            return note.unsaved
    with suppress(ConfigError, OSError):  # The coordinator may still be writing.
        if (
            folder.store_file.exists()
            and (run := StoredRun(folder).view.run).unsaved_in >= generation
        ):
            return run.unsaved
    return None
