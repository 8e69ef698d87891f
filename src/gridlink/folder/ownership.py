"""Before anything in a folder is changed: is all of it this run's, and this run's alone?"""

from contextlib import suppress

import msgspec

from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.cluster.store.sqlite_store import open_copy
from gridlink.errors import ConfigError
from gridlink.folder import locks
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import RunRecord


def require_own(folder: RunFolder) -> None:
    """For a folder that all the brokers share. The caller has its turn."""
    locks.require_shared_locks(folder)
    identity, _ = folder.identify()
    if _recorded_run(folder) not in ("", identity.run, *identity.copy_of):
        raise ConfigError(
            f"{folder.store_file} belongs to another run than {folder.manifest_file.name} does. "
            "Put this run's own in its place, or start the run in a new folder."
        )


def refuse_entangled_copy(folder: RunFolder, own_etcd: bool) -> None:
    """For one machine's part of a run, which cannot tell the others that it is a copy."""
    original = folder.original() if folder.manifest_file.exists() else None
    if original and locks.running(RunFolder(original)):
        raise ConfigError(
            f"{folder.path} is a copy of {original}, whose broker is running. To branch a run, "
            "stop it and copy every machine's folder. To add a broker, give it a new folder."
        )
    if original and own_etcd:
        raise ConfigError(
            f"{folder.path} is a copy of {original}, and with --etcd the two would share their "
            "records. Go on in the original, or remove it to go on here."
        )


def _recorded_run(folder: RunFolder) -> str:
    """Nothing while brokers run, since their coordinator has judged already."""
    has_store = folder.store_file.exists() and folder.store_file.stat().st_size
    if has_store and not locks.running(folder):
        with open_copy(folder.store_file) as store, suppress(StoreUnavailable):
            if record := store.get("run"):
                return msgspec.msgpack.decode(record, type=RunRecord).identity.run
    return ""
