"""A thread that watches a rank's sockets while the model computes.

It follows failovers, so that the brokers always know that the rank lives, and it sends what a
call left unsent. It may build the next frame. It never runs while a call does.
"""

import threading
from collections.abc import Callable
from contextlib import suppress
from math import inf
from typing import Protocol

from gridlink.client.net.session import Session
from gridlink.util.signals import without_signals

_ROUND, _INSTANT = 1.0, 1e-6
_CALM_ROUNDS = 3
"""After so many it dozes, since each wake-up takes the core and the caches from the model."""
_DOZES = 8
"""In `timeouts.lost`. Any news from near ends a doze, so this is only for a near that is frozen."""


class Grants(Protocol):
    """What has the rank's sockets between the calls that Python serves."""

    def revoke(self) -> None: ...

    def grant(self) -> None: ...

    def attend(self) -> float | None:
        """Move their puts on. Gives the seconds until the next look, or None if a round is due."""


class ProgressThread:
    def __init__(
        self,
        session: Session,
        lock: "threading.RLock",
        plans: Grants,
        busy: Callable[[], bool],
        idle: Callable[[], None],
    ) -> None:
        """`busy` says whether something is still on its way. `idle` is called at each round."""
        self._session, self._busy, self._idle = session, busy, idle
        self._lock, self._plans = lock, plans
        self.is_watching = False
        """Whether something was on its way at the last look."""
        self.waker = session.poller.waker()
        self._stopped, self._calm = False, 0
        session.on_detach = self.end_doze
        # The thread inherits the mask, so the model's signals go to the model's threads.
        without_signals(threading.Thread(target=self._run, name="gridlink", daemon=True).start)

    def watch_if_busy(self) -> None:
        """For the end of a call, once the lock is free for the thread to take."""
        self.is_watching = not self._session.fatal and (self._busy() or not self._session.attached)
        if self.is_watching:
            self.waker.arm()
            self.end_doze()

    def end_doze(self) -> None:
        """After an unusual call, which may leave something for the next rounds."""
        dozes, self._calm = self._calm >= _CALM_ROUNDS, 0
        if dozes:
            self.waker.ring()

    def wake(self) -> None:
        """As `watch_if_busy`, but the thread also wakes now."""
        self.watch_if_busy()
        self.waker.ring()

    def stop(self) -> None:
        """To be called with the lock held."""
        self._stopped = True
        self.waker.ring()

    def _count_calm(self) -> None:
        """In a usual step, near says nothing to a rank that has a segment."""
        session = self._session
        if self.is_watching or session.is_synced or session.polls or session.calls:
            self._calm = 0
        elif session.segment and session.holders:
            self._calm += 1
            if self._calm >= _CALM_ROUNDS:
                self.waker.watch(session.holders[0].fileno())

    def _await_round(self, seconds: float) -> None:
        """Meanwhile it attends to the puts that the plans have in flight."""
        now = self._session.poller.now
        until, nap = now() + seconds, inf
        with suppress(MemoryError):
            while (left := until - now()) > _INSTANT and not self.waker.wait(min(left, nap)):
                if (asked := self._plans.attend()) is None:
                    return
                nap = asked

    def _run(self) -> None:
        session, poller = self._session, self._session.poller
        tend_at = poller.now() + _ROUND
        while True:
            if self._calm >= _CALM_ROUNDS:
                self._await_round(max(_ROUND, session.patience / _DOZES))
                self._calm = min(self._calm, _CALM_ROUNDS - 1)
            else:
                self._await_round(_ROUND / 10 if self.is_watching else _ROUND)
            self.waker.watch(None)
            if not self._lock.acquire(blocking=self._stopped):
                continue
            try:
                if self._stopped:
                    return self.waker.close()
                self._plans.revoke()
                poller.wait(0)
                if poller.now() >= tend_at:
                    tend_at = poller.now() + _ROUND
                    session.tend_after(_ROUND)
                self._idle()
                self.watch_if_busy()
                self._count_calm()
                self._plans.grant()
            except (OSError, MemoryError):  # The process is at a limit. A later round starts anew.
                self.is_watching = False
                self.waker.arm(False)
            finally:
                self._lock.release()
