"""A status that can be trusted to show who is still at work. One taken amid a failover cannot."""

from collections.abc import Callable, Collection
from functools import partial
from math import inf
from typing import TypeVar

from gridlink.client import admin
from gridlink.cluster.metadata import COMMON, ClusterMetadata
from gridlink.errors import Timeout
from gridlink.launch.supervision.waking_clock import WakingClock
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import STOPPED
from gridlink.wire.status import RankStatus, Status

T = TypeVar("T")
_PATIENCE = 10.0
"""For an answer, and for a rank whose line to its broker has broken to dial again."""


class Survey:
    def __init__(self, folder: RunFolder, lost: float) -> None:
        self._folder, self._lost, self._doubted_at = folder, lost, inf
        self._clock = WakingClock(longest_gap=_PATIENCE)

    def take(self, components: Collection[str] = ()) -> Status | None:
        """None while it is in doubt whether brokers or these ranks run, for `lost` at most."""
        status = self._ask(partial(admin.status, self._folder, _PATIENCE))
        if status is None or any(_is_in_doubt(rank, components) for rank in status.ranks):
            return None if status is None or self._is_patient() else status
        self._doubted_at = inf
        return status

    def records(self) -> ClusterMetadata | None:
        """None, likewise, while no coordinator answers."""
        return self._ask(partial(admin.browse, self._folder, _PATIENCE, COMMON))

    def _ask(self, question: Callable[[], T]) -> T | None:
        if self._folder.stopped_file.exists():
            raise STOPPED.error()
        try:
            return question()
        except Timeout:
            if self._is_patient():
                return None
            raise

    def _is_patient(self) -> bool:
        self._doubted_at = min(self._doubted_at, now := self._clock.now())
        return now < self._doubted_at + self._lost


def _is_in_doubt(rank: RankStatus, components: Collection[str]) -> bool:
    """A producer's silent brokers also hide the steps that are left to read."""
    if rank.state == "absent":
        return bool(rank.life and not rank.pid)
    may_return = not (rank.is_old or rank.parting) and rank.away < _PATIENCE
    return rank.state == "lost" and may_return and rank.component in components
