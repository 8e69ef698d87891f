"""A broker watches the partners that it shares shards with, and reports those that go silent.

One quick watcher is enough to notice a broker's death. So each broker sends its heartbeat often to
one partner and seldom to the others, and says when the next is due. A partner whose heartbeat is
overdue is pinged, since it may not know yet that it is one.

Silence is counted in this broker's own ticks. A broker that was starved of processor time, or
paused, so does not wake to find everyone else guilty.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from gridlink.broker.context import Context
from gridlink.wire import messages as m
from gridlink.wire.env import Peer
from gridlink.wire.records import Holder

TICK = 0.1
OFTEN = 3
_SELDOM = 12
"""Ticks between heartbeats."""
_PING_AFTER = 2
_SUSPECT_AFTER = 7
"""Ticks past the time of a heartbeat."""


@dataclass(slots=True)
class Watched:
    heard_at: float
    peer: Peer | None = None
    silent: int = 0
    due: int = OFTEN


class FailureDetector:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._watched: dict[int, Watched] = {}
        self._ticks = 0

    def tick(self, partners: Iterable[Holder], ticks: int) -> bool:
        """So many have passed. True if a heartbeat is overdue, and the next tick must be prompt."""
        context, now = self._context, self._context.env.now()
        self._ticks += ticks
        watched: dict[int, Watched] = {}
        uneasy = False
        for partner in dict.fromkeys(partners):
            every = _SELDOM if watched else OFTEN
            state = watched[partner.life] = self._watched.get(partner.life) or Watched(now)
            before = state.silent - state.due
            state.silent = min(state.silent + ticks, round((now - state.heard_at) / TICK))
            late = state.silent - state.due
            if self._ticks % every < ticks or state.peer is None:
                state.peer = context.peer(partner, "control")
                state.peer.send(m.Alive(context.me.life, every * TICK))
            if late >= _PING_AFTER:
                uneasy = True
                if late // 2 > before // 2:
                    state.peer = context.peer(partner, "control")
                    state.peer.send(m.Ping())
            if late >= _SUSPECT_AFTER and (late - _SUSPECT_AFTER) % 3 == 0:
                context.tell(m.Suspect(partner.life))
        self._watched = watched
        return uneasy

    def show_life(self) -> None:
        for state in self._watched.values():
            if state.peer:
                state.peer.send(m.Alive(self._context.me.life, _SELDOM * TICK))

    def heard(self, life: int, next_in: float = 0.0) -> None:
        if state := self._watched.get(life):
            state.silent, state.heard_at = 0, self._context.env.now()
            state.due = _SELDOM if next_in > OFTEN * TICK else OFTEN

    def closed(self, peer: Peer) -> None:
        for life, state in self._watched.items():
            if state.peer is peer:
                state.due = 0
                self._context.tell(m.Suspect(life))
