"""Keeps the manifest, the store and the carryovers of one version of a run together.

An edit changes the layout of saved steps. With a manifest from before it, one field's bytes would
be taken for another's. So the store has the run as the last edit left it, too.
"""

import logging
from collections.abc import Callable
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.cluster.store.sqlite_store import open_copy
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.folder import locks
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import ComponentRecord

log = logging.getLogger(__name__)

KEY = "edited"


def stored_run_spec(folder: RunFolder, get: Callable[[str], bytes | None]) -> RunSpec:
    """The manifest's, unless the store knows of a later edit. Raises `ConfigError`."""
    run, record = folder.manifest().run, get(KEY)
    edited = msgspec.msgpack.decode(record, type=RunSpec) if record else replace(run, edits=0)
    if (edited.edits or 0) < (run.edits or 0):
        raise ConfigError(
            f"{folder.store_file} is from before the run's last edit. Restore the whole folder "
            "from one copy."
        )
    run = edited if (edited.edits or 0) > (run.edits or 0) else run
    for name in run.carryovers or ():
        place, record = folder.inheritance_dir / name, get(f"component/{name}")
        joined = record and msgspec.msgpack.decode(record, type=ComponentRecord).registration
        if joined == "open" and not place.exists():
            raise ConfigError(
                f"{place} is gone, and has what the last edit left to {name}, which would begin "
                "again from nothing. Restore it from a copy."
            )
    return run


def mend_manifest(folder: RunFolder) -> None:
    """For one that was restored from an older copy. The caller has the folder's turn."""
    if locks.running(folder):
        return
    manifest = folder.manifest()
    with open_copy(folder.store_file) as store, suppress(StoreUnavailable):
        if (run := stored_run_spec(folder, store.get)).edits != manifest.run.edits:
            log.warning("%s was from before the last edit, and is mended.", folder.manifest_file)
            folder.write_manifest(replace(manifest, run=run))
