"""A copy of a live run may have its records and its steps from either side of a checkpoint."""

import logging
from contextlib import suppress

from gridlink.cluster.rewinding import choose_cut, refuse_lost, time_text
from gridlink.errors import ConfigError
from gridlink.launch import locks
from gridlink.launch.edits.stored_run import StoredRun, was_copied
from gridlink.launch.ownership import require_own
from gridlink.wire.folder import RunFolder

log = logging.getLogger(__name__)


def reconcile(folder: RunFolder) -> None:
    """Only at a copy's first start. In the run itself, what is missing might yet be put back."""
    if folder.stopped_file.exists() or locks.running(folder) or folder.is_half_edited():
        return
    if not was_copied(folder, folder.store_file):  # Opening the store would renew its date.
        return
    require_own(folder)
    with suppress(ConfigError):  # The brokers then say what is wrong.
        stored_run, cut = StoredRun(folder), None
        if stored_run.unreached_cuts():
            refuse_lost(view := stored_run.view, stored_run.lost_shards())
            cut = choose_cut(view, None, stored_run.lacking_cuts())
            log.warning("This copy lacks its last steps, and goes on from %s.", time_text(cut))
        stored_run.store(cut)
