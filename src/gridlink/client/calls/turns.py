"""A link makes one call at a time, and says in each error whose call it was."""

import threading
from bisect import insort
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from itertools import count
from math import inf, isnan
from threading import Lock, local
from typing import Any, Self

import numpy as np

from gridlink.client.calls.handover import Handover
from gridlink.client.getting.input import LEAST_TIMEOUT
from gridlink.client.native import _calls
from gridlink.client.net.progress_thread import Grants
from gridlink.client.net.session import Session
from gridlink.config.dated_messages import with_dates
from gridlink.config.spec import RunSpec
from gridlink.errors import GridlinkError, Timeout, UsageError
from gridlink.util import signals

_NESTED = (
    "it was made inside another call of the same link, as by a signal's handler. Let the handler "
    "set a flag, raise an exception or close the link."
)


def named(
    error: GridlinkError, run: RunSpec, who: str, call: str, name: str | None, t: Any
) -> GridlinkError:
    """The same error, with its dates. One from an earlier put goes on naming that."""
    if not error._named:
        arguments = [f'"{name}"'] * (name is not None) + [f"t={t}"] * (t is not None)
        text = with_dates(f"{who}: {call}({', '.join(arguments)}): {error}", run)
        error.args, error._named = (text,), True
    return error


def seconds_of(timeout: Any) -> float:
    """Of a get's `timeout`."""
    if isinstance(timeout, timedelta):
        return timeout.total_seconds()
    if not hasattr(timeout, "__float__") or isinstance(timeout, np.timedelta64) or isnan(timeout):
        raise UsageError(f"timeout is a number of seconds or None, not {timeout!r}.")
    return float(timeout)


class Turns(_calls.Turns):
    plans: Grants
    """Each turn revokes them, and the outermost grants them again."""

    def __init__(self, session: Session, on_error: Callable[[GridlinkError], None]) -> None:
        self._session, self.on_error, self.now = session, on_error, session.poller.now
        self.run, self.who = session.run, f"{session.component} rank {session.rank}"
        self.lock = threading.RLock()
        self.acquire, self.release = self.lock.acquire, self.lock.release
        self.queue: list[tuple[int, int, Lock]] = []
        """Who waits for a turn: a place, its thread, and a lock that is released to wake that."""
        self._places, self._kept = count(), local()
        """A thread whose time ran out keeps its place for its next call."""
        self.handovers: dict[Handover, int] = {}
        """The gets that are committed but have not returned, each with its thread."""

    def take(self, deadline: float = inf) -> bool:
        """Take the lock, after the threads that wait for it already. False if the time runs out."""
        if self.lock.acquire(False):
            if not self.queue or self.depth:
                return True
            self.lock.release()
        me = threading.get_ident()
        (bell := Lock()).acquire()
        place = vars(self._kept).pop("place", next(self._places))
        insort(self.queue, (place, me, bell))
        try:
            while True:
                is_first = self.queue[0][1] == me
                wanted = self.lock if is_first else bell
                if signals.wait(wanted.acquire, True, LEAST_TIMEOUT) and is_first:
                    if self.queue[0][1] == me:
                        return True
                    self.lock.release()  # Another has come back to its place.
                if self.now() >= deadline:
                    self._kept.place = place
                    return False
        finally:
            self.queue.remove((place, me, bell))
            with suppress(IndexError, RuntimeError):  # Nobody waits, or it has been woken already.
                self.queue[0][2].release()

    def __enter__(self) -> None:
        """For what is too brief to be a call."""
        self.take()
        try:
            self.plans.revoke()
        except BaseException:
            self.lock.release()
            raise

    def __exit__(self, *_: object) -> None:
        try:
            if not self.depth:
                self.plans.grant()
        finally:
            self.lock.release()

    @contextmanager
    def naming(self, call: str, name: str, t: int) -> Iterator[None]:
        """Treat errors as `Turn` does, in Python's part of a native call, which has the turn."""
        try:
            yield
        except GridlinkError as error:
            self.plans.revoke()
            self.on_error(named(error, self.run, self.who, call, name, t))
            raise

    def is_nested(self) -> bool:
        """Whether this thread, which has the lock, is in a call already."""
        return bool(self.depth) or threading.get_ident() in self.handovers.values()

    def take_back_reads(self, leaving: bool = False) -> None:
        """Of gets that did not return. Nor will one inside which a handler is `leaving`."""
        for handover, thread in self.handovers.copy().items():
            if handover.broken_off or (leaving and thread == threading.get_ident()):
                handover.take_back()
                if not self._session.fatal:
                    self._session.attach()  # A note cannot be taken out of its segment.


class Turn:
    """One call. It is a context, to be entered while signals are held."""

    def __init__(
        self,
        turns: Turns,
        call: str,
        name: str | None = None,
        t: Any = None,
        timeout: float | None = None,
    ) -> None:
        self._turns, self._call = turns, (call, name, t)
        self.timeout = timeout
        """What is left of it once the turn has come."""

    def __enter__(self) -> Self:
        turns = self._turns
        if turns.queue or not turns.lock.acquire(False):
            self._queue()
        try:
            turns.plans.revoke()
            if turns.depth or turns.handovers:
                leaving = self._call[0] in ("close", "abort")
                turns.take_back_reads(leaving)
                if turns.is_nested() and not leaving:
                    raise named(UsageError(_NESTED), turns.run, turns.who, *self._call)
        except BaseException:
            turns.lock.release()
            raise
        turns.depth += 1
        self.began = turns.now()
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        turns = self._turns
        try:
            if isinstance(error, GridlinkError):
                turns.on_error(named(error, turns.run, turns.who, *self._call))
            elif error is None and turns.depth == 1:
                turns.plans.grant()
        finally:
            turns.depth -= 1
            turns.lock.release()

    def _queue(self) -> None:
        turns, asked = self._turns, self._turns.now()
        deadline = inf if self.timeout is None else asked + max(self.timeout, LEAST_TIMEOUT)
        if not turns.take(deadline):
            busy = Timeout("the timeout ran out: another thread is in a call on this link.")
            raise named(busy, turns.run, turns.who, *self._call)
        if self.timeout is not None:
            self.timeout -= turns.now() - asked
