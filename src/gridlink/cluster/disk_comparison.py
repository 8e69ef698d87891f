"""Finds a disk whose every sync is slow, though none is late enough to be named with no test.

Puts and gets wait for small syncs. A late one may be bad luck, or usual where all brokers share a
file server. So the suspect and two others write a block at the same moment, in several rounds.
"""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf

from gridlink.cluster.membership import TICK, Broker, Membership
from gridlink.wire import messages as m

SLOW_SYNC = 0.2
"""Seconds. No quicker disk is looked into."""
_SLOW, _RECOVERED = 5, 3
"""A disk is slow at five times the others' time, and has recovered at three."""
_ROUNDS = 5
_PAUSE, _PATIENCE = 2.0, 10.0
"""Between rounds, and for a suspect's answer."""


@dataclass
class _Trial:
    suspect: Broker
    rounds: int = 0
    is_asked: bool = False
    standard: float = inf
    """The seconds that the quickest other has taken in this round."""


class DiskComparison:
    def __init__(self, brokers: Membership, judged: Callable[[Broker, bool], None]) -> None:
        """`judged` is told a suspect, and whether its disk is slow."""
        self._brokers, self._judged = brokers, judged
        self._suspects: dict[Broker, float] = {}
        self._trial: _Trial | None = None
        self._since, self._turn = brokers.ticks, 0

    def suspect(self, broker: Broker, seconds: float) -> None:
        """The one with the latest write is tried first."""
        if not (self._trial and self._trial.suspect is broker):
            self._suspects[broker] = seconds

    def tick(self) -> None:
        trial, waited = self._trial, (self._brokers.ticks - self._since) * TICK
        if trial and trial.is_asked:
            if waited >= _PATIENCE:
                self._trial = None
        elif waited >= _PAUSE and (trial or self._suspects):
            self._ask(trial or self._next_trial())

    def _next_trial(self) -> _Trial:
        self._trial = _Trial(max(self._suspects, key=self._suspects.__getitem__))
        del self._suspects[self._trial.suspect]
        return self._trial

    def _ask(self, trial: _Trial) -> None:
        """The others take turns."""
        brokers = self._brokers
        if not brokers.alive(trial.suspect.holder):
            self._trial = None
            return
        trial.is_asked, trial.standard, self._since = True, inf, brokers.ticks
        swift = (b for b in brokers.live() if b.holder.name not in brokers.slow)
        others = [b for b in swift if b is not trial.suspect and brokers.fit(b.holder)]
        self._turn = (self._turn + 2) % max(1, len(others))
        for broker in (*(others[self._turn :] + others[: self._turn])[:2], trial.suspect):
            broker.peer.send(m.TestDisk("", 0))

    def tested(self, broker: Broker, seconds: float | None) -> None:
        """A write that failed says nothing of the disk's speed."""
        trial = self._trial
        if not (trial and trial.is_asked):
            return
        if broker is not trial.suspect:
            trial.standard = min(trial.standard, inf if seconds is None else seconds)
            return
        trial.is_asked, trial.rounds, self._since = False, trial.rounds + 1, self._brokers.ticks
        factor = _RECOVERED if broker.holder.name in self._brokers.slow else _SLOW
        is_slow = seconds is not None and seconds >= max(SLOW_SYNC, factor * trial.standard)
        if not is_slow or trial.rounds == _ROUNDS:
            self._trial = None
            self._judged(broker, is_slow)
