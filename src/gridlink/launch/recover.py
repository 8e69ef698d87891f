"""`gridlink recover`: the operator's word that the voters' lost disks will not come back."""

import logging
import socket
import time
from contextlib import suppress
from pathlib import Path

from gridlink.client import admin
from gridlink.client.net.caller import calling
from gridlink.cluster.metadata import COMMON
from gridlink.cluster.store.embedded_etcd.process import FOUNDING, REFUSAL, ask_to_found
from gridlink.cluster.store.embedded_etcd.seat import read_note
from gridlink.errors import ConfigError, GridlinkError, PeerStalled, Timeout
from gridlink.launch import locks
from gridlink.launch.broker_config import split_address
from gridlink.wire import stamp
from gridlink.wire.folder import RunFolder
from gridlink.wire.messages import Seated
from gridlink.wire.seating import Seating, Voter

log = logging.getLogger(__name__)

_PATIENCE = 120.0
_START = 20.0
"""Seconds for voters that have just been started to choose a coordinator."""
_HOW = (
    "Start all the machines, and give --dir the folder of one that has kept its disk. Of the "
    "three voters, if one is left, it must be the one that has kept its disk."
)


def recover(folder: RunFolder, go_back: bool = False) -> None:
    """Returns when a coordinator answers."""
    disks = [folder.data_dir(name) for name in locks.running(folder)]
    if not disks:
        raise ConfigError(f"No broker is running in {folder.path}. {_HOW}")
    for disk in disks:
        has_new_voters = _give_back_seats(folder, disk)
        give_up = time.monotonic() + _START * has_new_voters
        if (disk / "etcd/disk/member").exists():
            while (refusal := _go_on_from(folder, disk / "etcd")) and time.monotonic() < give_up:
                time.sleep(0.2)
            if not refusal:
                return _await_coordinator(folder)
            if _run_of(disk) and "quorum" not in refusal:
                raise ConfigError(f"Nothing was changed: {refusal}.")
    _rebuild(folder, go_back)
    _name_checkpoints(folder)


def _name_checkpoints(folder: RunFolder) -> None:
    """A broker cannot tell lost voters from ones that went on behind a partition. A user may."""
    with suppress(GridlinkError):  # The job may have ended.
        records = admin.browse(folder, _START, COMMON).components.items()
        if times := ", ".join(f"{n} at t={r.checkpoint}" for n, r in records if r.checkpoint):
            log.warning(
                "The brokers' copies have these checkpoints: %s. If the lost machines went on "
                "alone, their later steps are gone.",
                times,
            )


def _run_of(disk: Path) -> str:
    return found.identity.run if (found := stamp.read(disk)) else ""


def _give_back_seats(folder: RunFolder, disk: Path) -> bool:
    """Only a coordinator replaces a voter. With none, the seeds take the lost ones' seats."""
    seating = note.seating if (note := read_note(disk)) else Seating()
    if not _run_of(disk) or all(map(_answers, filter(None, seating.voters))):
        return False
    with suppress(Timeout):
        admin.progress(folder, _START)
        return False
    seating = note.seating if (note := read_note(disk)) else seating  # More may have come.
    lost = [seat for seat, voter in enumerate(seating.voters) if voter and not _answers(voter)]
    if lost:
        news = Seated(seating.giving(dict.fromkeys(lost), _run_of(disk)))
        with calling(folder) as caller:
            for seed in folder.manifest().seeds:
                caller.send(seed, news)
            caller.wait(2)  # They pass it on, and give no answer.
    return bool(lost)


def _answers(voter: Voter) -> bool:
    with suppress(OSError, ConfigError), socket.create_connection(split_address(voter.address), 2):
        return True
    return False


def _go_on_from(folder: RunFolder, member: Path) -> str:
    """Have the other voters start from this one's disk, or give the reason why they will not."""
    ask_to_found(member)
    give_up = time.monotonic() + _PATIENCE
    while (member / FOUNDING).exists() and not folder.stopped_file.exists():
        if time.monotonic() > give_up:
            raise Timeout("The seeds have not all rejoined yet, and go on trying. See their logs.")
        time.sleep(0.1)
    return (member / REFUSAL).read_text() if (member / REFUSAL).exists() else ""


def _await_coordinator(folder: RunFolder) -> None:
    """A job that had little left to do may have had one, and ended."""
    give_up = time.monotonic() + _PATIENCE
    while not folder.stopped_file.exists():
        try:
            admin.progress(folder, 2)
            return
        except Timeout:
            if time.monotonic() > give_up:
                raise


def _rebuild(folder: RunFolder, go_back: bool) -> None:
    """Machines that are still starting are given `timeouts.lost`."""
    give_up, patience = time.monotonic() + folder.manifest().run.lost, _START
    while True:
        try:
            return admin.recover(folder, patience, go_back)
        except Timeout:
            raise Timeout(f"No coordinator has answered. {_HOW}") from None
        except (ConfigError, PeerStalled) as error:
            if isinstance(error, ConfigError) or time.monotonic() > give_up:
                raise ConfigError(f"Nothing was changed: {error}") from None
        patience = _PATIENCE
        time.sleep(0.2)
