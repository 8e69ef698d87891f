"""Reads a run's seal name and its list of starts, whether it is live or stopped."""

from contextlib import suppress

from gridlink.client import admin
from gridlink.errors import ConfigError, RunStopped
from gridlink.folder import locks, stop_note
from gridlink.folder.ownership import require_own
from gridlink.folder.stored_run import StoredRun
from gridlink.util.starts import Past
from gridlink.wire.folder import RunFolder


def past_of(folder: RunFolder, timeout: float = 10) -> Past:
    """One machine's own folder knows only what its broker saw at the last stop.

    It knows nothing if it has been written anew since.
    """
    has_store = folder.store_file.exists()
    # A machine with no broker of its own may still have ranks, which ask the seeds.
    may_be_live = locks.running(folder) or not (has_store or folder.cards())
    if may_be_live and not folder.stopped_file.exists():
        with suppress(RunStopped):
            return admin.past(folder, timeout)
    if has_store:
        return folder.past(StoredRun(folder).view.run)
    return stop_note.read(folder).past if folder.is_sealed() else Past()


def seal_now(folder: RunFolder) -> Past:
    """Give a folder that was written anew its new seal name, as its next start would."""
    with locks.turn(folder):
        if not folder.is_apart() and not locks.running(folder):
            if folder.is_half_edited():
                raise ConfigError(
                    f"A change was interrupted in {folder.path}. `gridlink up` ends it."
                )
            require_own(folder)
            folder.reseal()
        return past_of(folder)
