"""A copy of a live run may have the record of a checkpoint, and steps from before it."""

import logging
from contextlib import suppress

from gridlink.cluster.rewinding import choose_cut, refuse_lost, time_text
from gridlink.errors import ConfigError
from gridlink.launch import locks
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.wire.folder import RunFolder

log = logging.getLogger(__name__)


def go_back_to_its_steps(folder: RunFolder) -> None:
    """Only at a copy's first start. In the run itself, the missing steps might yet be put back."""
    home = folder.manifest().home
    is_copy = home is not None and home.inode != folder.path.stat().st_ino
    if not is_copy or folder.stopped_file.exists() or locks.running(folder):
        return
    with suppress(ConfigError):  # The brokers then say what is wrong.
        folder.identify()
        stored_run = StoredRun(folder)
        if stored_run.unreached_cuts():
            refuse_lost(view := stored_run.view, stored_run.lost_shards())
            cut = choose_cut(view, None, stored_run.lacking_cuts())
            stored_run.store_rewind(cut)
            log.warning("This copy lacks its last steps, and goes on from %s.", time_text(cut))
