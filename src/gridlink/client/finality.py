"""A guest that has made its last read may yet see a supervisor take that read back."""

import os
import time
from contextlib import suppress

from gridlink.client import admin
from gridlink.client.link import Link
from gridlink.client.net.discovery import STARTED_BY
from gridlink.cluster.metadata import COMMON
from gridlink.config.coupling import Coupling
from gridlink.errors import Timeout

_PAUSE, _PATIENCE = 0.5, 2.0


def await_finality(link: Link) -> None:
    """Until no rewind of this job can reach the guest's reads. It raises as a get would.

    The link stays open, so that a new history's steps are kept for it.
    """
    if not link.run.rewinds_by_itself or STARTED_BY in os.environ:
        return  # The job may be waiting for a guest that one of its commands has started.
    unread = [
        (part, link.next_time(name))
        for name, coupling in link.couplings.items()
        for part in coupling.each_part()
    ]
    answered = time.monotonic()
    while not link.folder.stopped_file.exists() and time.monotonic() - answered < link.run.lost:
        with suppress(Timeout):
            if not _must_stay(link, unread):
                return
            answered = time.monotonic()
        time.sleep(_PAUSE)


def _must_stay(link: Link, unread: list[tuple[Coupling, int]]) -> bool:
    """Not if that would hold a producer, which may have joined again after its close."""
    view = admin.browse(link.folder, _PATIENCE, COMMON)
    if failure := view.run.refusal(link._session.generation):
        link.abort()  # A close could reach holders that have yet to hear, and give up its steps.
        raise failure.error()
    is_supervised = any(view.components[name].supervised(view.run) for name in view.spec.components)
    is_final = all(part.first_after(view.last_cut()) >= t for part, t in unread)
    if is_final or not is_supervised or view.has_left(link.component):
        return False
    unput = admin.progress(link.folder, _PATIENCE).unput
    return all(
        unput.get(f"{part.producer}.{part.input.output}", 0) < part.held_from(t)
        for part, t in unread
    )
