"""Tells a shard's ranks that their calls wait for both holders' disks, so that they wait on."""

from collections.abc import Callable

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.storage.horizon_log import PATIENCE
from gridlink.wire import messages as m

_LOOK = 0.25
"""A stall is counted in looks, so that the time for which a job is suspended is no part of it."""


class StallNotice:
    def __init__(self, epoch: ShardEpoch, is_waiting: Callable[[], bool]) -> None:
        self._epoch, self._is_waiting = epoch, is_waiting
        self._timer = epoch.timer(self._look)
        self._looks = 0
        self.seconds = 0.0

    def watch(self) -> None:
        """A write has begun."""
        self._timer.set(_LOOK)

    def end(self) -> None:
        """A write has ended."""
        self._looks = 0
        if self.seconds:
            self._tell_ranks(0.0)

    def _look(self) -> None:
        if not self._is_waiting():
            return self.end()
        self._looks += 1
        self.watch()
        if (seconds := (self._looks - 1) * _LOOK) > PATIENCE:
            self._tell_ranks(seconds)

    def _tell_ranks(self, seconds: float) -> None:
        self.seconds = seconds
        for peer in list(self._epoch.sessions.by_peer):
            peer.send(m.DisksStalled(seconds))
