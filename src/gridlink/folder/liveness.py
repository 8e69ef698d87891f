"""Proof that a broker has ended, which its silence never is."""

import os
import socket
from collections.abc import Sequence
from contextlib import suppress

from gridlink.errors import GridlinkError
from gridlink.folder import locks
from gridlink.util import slurmctld
from gridlink.wire import heirs
from gridlink.wire.folder import BrokerInfo, RunFolder, scheduler_job


def ended(folder: RunFolder, cards: Sequence[BrokerInfo]) -> list[BrokerInfo]:
    """Those that are known to be dead."""
    over = {job for job in {card.job for card in cards} if _job_has_ended(job)}
    return [card for card in cards if card.job in over or _has_ended_here(folder, card)]


def may_still_write(folder: RunFolder, broker: str) -> bool:
    """Whether an earlier process of this broker may be writing to its disk, unseen from here.

    Ask before claiming the broker's lock, and only if `locks.holder` sees no process.
    """
    last = folder.card(broker)
    if heirs.claimed_number(disk := folder.data_dir(broker)) > heirs.newest_number(disk):
        return True  # An heir has begun to take it over.
    if last is None or locks.has_left(folder, broker):
        return False
    return last.host != socket.gethostname() or last.heir < heirs.newest_number(disk)


def _has_ended_here(folder: RunFolder, card: BrokerInfo) -> bool:
    """Only a broker's own host can tell that its process is gone."""
    here = card.host == socket.gethostname() and card.data_dir == str(folder.data_dir(card.name))
    here &= card.pid != os.getpid()  # A process cannot see its own lock, and would lose it.
    posted = folder.card(card.name) == card  # or the same path is another folder to that broker
    return here and posted and locks.holder(folder, card.name) is None


def _job_has_ended(job: str) -> bool:
    """A failure of Slurm's command proves nothing."""
    if job != scheduler_job() and (number := slurmctld.number_here(job)):
        with suppress(GridlinkError, OSError):
            return slurmctld.has_ended(number)
    return False
