"""`gridlink recover`: the operator's word that the voters' lost disks will not come back."""

import logging
import time
from contextlib import suppress
from pathlib import Path

from gridlink.client import admin
from gridlink.client.net.caller import calling
from gridlink.cluster.metadata import COMMON
from gridlink.cluster.recovery import lost_seats
from gridlink.cluster.store.embedded_etcd.bootstrap import SILENT
from gridlink.cluster.store.embedded_etcd.process import FOUNDING, REFUSAL, ask_to_found
from gridlink.errors import ConfigError, GridlinkError, PeerStalled, Timeout
from gridlink.folder import locks
from gridlink.wire import stamp
from gridlink.wire.folder import RunFolder
from gridlink.wire.messages import GetSeats, Seats
from gridlink.wire.seating import Seating

log = logging.getLogger(__name__)

_PATIENCE = 120.0
_START = 20.0
"""Seconds for voters that have just been started to choose a coordinator."""
_ANSWER = 5.0
_UNCHANGED = "Nothing was changed"
_HOW = (
    "Start all the machines, and give --dir the folder of one that has kept its disk. Of the "
    "three voters, if one is left, it must be the one that has kept its disk."
)


def recover(folder: RunFolder, go_back: bool = False) -> None:
    """Returns when a coordinator answers."""
    if not (names := locks.running(folder)):
        raise ConfigError(f"No broker is running in {folder.path}. {_HOW}")
    has_new_voters = _give_back_seats(folder, names)
    refusals, give_up = [], time.monotonic() + _START
    for disk in map(folder.data_dir, names):
        if (disk / "etcd/disk/member").exists() and "" not in refusals:
            while (refusal := _go_on_from(folder, disk / "etcd")) and time.monotonic() < give_up:
                if not (has_new_voters or SILENT in refusal):  # A member starts after its broker.
                    break
                time.sleep(0.2)
            if not refusal or (_run_of(disk) and "quorum" not in refusal):
                refusals.append(refusal)
    outcome = "The recovery is not complete" if has_new_voters or "" in refusals else _UNCHANGED
    if refusals and all(refusals):
        raise ConfigError(f"{outcome}: {refusals[0]}.")
    if refusals and not folder.served().run:  # No broker has a copy to merge.
        admin.progress(folder, _PATIENCE)
    else:
        _rebuild(folder, go_back, outcome, _PATIENCE if refusals else _START)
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


def _give_back_seats(folder: RunFolder, names: list[str]) -> bool:
    """Only a coordinator replaces a voter. With none, the seeds take the lost ones' seats."""
    addresses = [card.address for name in names if (card := folder.card(name))]
    addresses += folder.manifest().seeds
    give_up, run = time.monotonic() + _START, folder.served()
    while True:
        answers = [answer for address in addresses if (answer := _seats(folder, address))]
        seating = max((a.seating for a in answers), key=lambda s: s.order, default=Seating())
        present = [attendee for answer in answers for attendee in answer.present]
        try:
            if not answers:
                raise ConfigError("no broker answers")
            seats = lost_seats.heirs(seating, present, names)
            break
        except ConfigError as error:
            if time.monotonic() > give_up:
                raise ConfigError(f"{_UNCHANGED}: {error}.") from None
            time.sleep(0.5)
    # The one voter that is left may have missed the last move, and takes no hearsay of it.
    is_alone = bool(seating.number) and lost_seats.with_records(seating, present) == {*names}
    decided = seating.giving(seats, run.run or seating.run) if seats else seating
    for address in addresses if seats or is_alone else ():
        _seats(folder, address, decided)
    return bool(seats)


def _seats(folder: RunFolder, address: str, decided: Seating | None = None) -> Seats | None:
    with calling(folder) as caller:
        caller.send(address, GetSeats(decided))
        caller.wait(_ANSWER)
    return caller.reply if isinstance(caller.reply, Seats) else None


def _go_on_from(folder: RunFolder, member: Path) -> str:
    """Have the other voters start from this one's disk, or give the reason why they will not."""
    ask_to_found(member, may_lag=bool(folder.served().run))
    give_up = time.monotonic() + _PATIENCE
    while (member / FOUNDING).exists() and not folder.stopped_file.exists():
        if time.monotonic() > give_up:
            raise Timeout("The seeds have not all rejoined yet, and go on trying. See their logs.")
        time.sleep(0.1)
    return (member / REFUSAL).read_text() if (member / REFUSAL).exists() else ""


def _rebuild(folder: RunFolder, go_back: bool, outcome: str, patience: float) -> None:
    """Machines that are still starting are given `timeouts.lost`."""
    give_up = time.monotonic() + folder.manifest().run.lost
    while True:
        try:
            return admin.recover(folder, patience, go_back)
        except Timeout:
            raise Timeout(f"No coordinator has answered. {_HOW}") from None
        except (ConfigError, PeerStalled) as error:
            if isinstance(error, ConfigError) or time.monotonic() > give_up:
                raise ConfigError(f"{outcome}: {error}") from None
        patience = _PATIENCE
        time.sleep(0.2)
