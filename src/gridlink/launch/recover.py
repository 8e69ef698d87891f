"""`gridlink recover`: the operator's word that the voters' lost disks will not come back."""

import time
from pathlib import Path

from gridlink.client import admin
from gridlink.cluster.store.embedded_etcd.process import FOUNDING, REFUSAL, ask_to_found
from gridlink.errors import ConfigError, PeerStalled, Timeout
from gridlink.launch import locks
from gridlink.wire import stamp
from gridlink.wire.folder import RunFolder

_PATIENCE = 120.0
_START = 20.0
"""Seconds for voters that have just been started to choose a coordinator."""
_HOW = (
    "Start all the machines, and give --dir the folder of one that has kept its disk. Of the "
    "three voters, if one is left, it must be the one that has kept its disk."
)


def recover(folder: RunFolder) -> None:
    """Returns when a coordinator answers."""
    disks = [folder.data_dir(name) for name in locks.running(folder)]
    if not disks:
        raise ConfigError(f"No broker is running in {folder.path}. {_HOW}")
    for disk in disks:
        if (disk / "etcd/disk/member").exists():
            if not (refusal := _go_on_from(disk / "etcd")):
                admin.progress(folder, _PATIENCE)
                return
            if _run_of(disk) and "quorum" not in refusal:
                raise ConfigError(f"Nothing was changed: {refusal}.")
    _rebuild(folder)


def _run_of(disk: Path) -> str:
    return found.identity.run if (found := stamp.read(disk)) else ""


def _go_on_from(member: Path) -> str:
    """Have the other voters start from this one's disk, or give the reason why they will not."""
    ask_to_found(member)
    give_up = time.monotonic() + _PATIENCE
    while (member / FOUNDING).exists():
        if time.monotonic() > give_up:
            raise Timeout("The seeds have not all rejoined yet, and go on trying. See their logs.")
        time.sleep(0.1)
    return (member / REFUSAL).read_text() if (member / REFUSAL).exists() else ""


def _rebuild(folder: RunFolder) -> None:
    """Machines that are still starting are given `timeouts.lost`."""
    give_up, patience = time.monotonic() + folder.manifest().run.lost, _START
    while True:
        try:
            return admin.recover(folder, patience)
        except Timeout:
            raise Timeout(f"No coordinator has answered. {_HOW}") from None
        except (ConfigError, PeerStalled) as error:
            if isinstance(error, ConfigError) or time.monotonic() > give_up:
                raise ConfigError(f"Nothing was changed: {error}") from None
        patience = _PATIENCE
        time.sleep(0.2)
