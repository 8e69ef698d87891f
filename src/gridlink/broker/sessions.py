"""The ranks of one shard that are, or were, connected to this broker."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from gridlink.broker.state.rank_state import RankState
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Env, Peer
from gridlink.wire.records import FENCED
from gridlink.wire.report import Failure
from gridlink.wire.segment import Segment
from gridlink.wire.status import Timing


def vanished(component: str, rank: int, time: int) -> Failure:
    text = (
        f"the steps from t={time} were saved, but no broker has them any more. "
        "Restart the component from its last checkpoint."
    )
    return Failure("DataLost", text, component, rank, time)


def detached(component: str) -> Failure:
    return Failure("StepReleased", f"{component} was detached from the run.", component)


@dataclass(slots=True)
class Waiting:
    ticket: int
    call: Literal["put", "get"]
    name: str
    time: int
    since: float
    told: tuple[str, bool] | None = None


@dataclass(slots=True, eq=False)
class RankSession:
    """One attachment of a rank. Only its own methods change the call that the rank waits in."""

    env: Env
    peer: Peer
    component: str
    rank: int
    attachment: tuple[int, int]
    """The rank's life, and how often that life has attached."""
    generation: int
    last_call: float
    member: RankState | None = None
    """The rank's state, once this is known to be its present life."""
    segment: Segment | None = None
    ended: float | None = None
    waiting: Waiting | None = None
    cancelled: int = 0
    """The latest ticket given up. The news may overtake several gets that come by the log."""
    parting: Failure | None = None
    timing: Timing | None = None
    speed: float | None = None
    reason: str = ""

    def begin_wait(self, ticket: int, call: Literal["put", "get"], name: str, time: int) -> None:
        self.waiting = Waiting(ticket, call, name, time, self.env.now())

    def waits_on(self, ticket: int) -> bool:
        return self.waiting is not None and self.waiting.ticket == ticket

    def reply(self, reply: m.Reply, body: Body | None = None) -> None:
        self.waiting, self.last_call = None, self.env.now()
        self.peer.send(reply, body)

    def fail(self, ticket: int, failure: Failure) -> None:
        self.waiting = None
        self.peer.send(m.Failed(ticket, failure))

    def cancel(self, ticket: int) -> None:
        self.cancelled = max(self.cancelled, ticket)
        if self.waits_on(ticket):
            self.waiting, self.last_call = None, self.env.now()

    def tell(self, text: str, aloud: bool = False) -> None:
        """Say why the call waits, if that is news."""
        if self.waiting and self.waiting.told != (text, aloud):
            self.waiting.told = text, aloud
            self.peer.send(m.Notice(self.waiting.ticket, text, aloud))

    def retire(self) -> None:
        """No more calls of this attachment are served."""
        self.waiting = self.member = self.segment = None


class Sessions:
    def __init__(self, env: Env) -> None:
        self._env = env
        self.by_peer: dict[Peer, RankSession] = {}
        self.by_rank: dict[tuple[str, int], RankSession] = {}

    def attach(self, peer: Peer, attach: m.Attach) -> RankSession | None:
        """None if a later attachment of the rank is known."""
        key, attachment = (attach.component, attach.rank), (attach.life, attach.attachment)
        earlier = self.by_rank.get(key)
        if earlier and earlier.attachment > attachment:
            if earlier.attachment[0] > attach.life:
                peer.send(m.Failed(0, FENCED))
            return None
        env = self._env
        session = RankSession(env, peer, *key, attachment, attach.generation, env.now())
        if earlier:
            earlier.retire()
            self.by_peer.pop(earlier.peer, None)
            if earlier.attachment[0] < attach.life:
                earlier.fail(0, FENCED)
            else:
                session.timing, session.last_call = earlier.timing, earlier.last_call
                session.reason, session.speed = earlier.reason, earlier.speed
        self.by_peer[peer] = self.by_rank[key] = session
        return session

    def closed(self, peer: Peer) -> None:
        if session := self.by_peer.pop(peer, None):
            session.ended = self._env.now() - peer.silent_for
            session.retire()

    def forget(self, has_left: Callable[[str], bool]) -> None:
        """The ended sessions of guests that have left."""
        for key, session in list(self.by_rank.items()):
            if session.ended is not None and has_left(session.component):
                del self.by_rank[key]

    def discount(self, pause: float) -> None:
        """So many seconds have just passed that are to count against no rank."""
        now = self._env.now()
        for session in self.by_rank.values():
            session.last_call = min(now, session.last_call + pause)
            if session.ended is not None:
                session.ended = min(now, session.ended + pause)
            if session.waiting:
                session.waiting.since = min(now, session.waiting.since + pause)

    def author(self, entry: m.LogEntry) -> RankSession | None:
        session = self.by_rank.get((entry.component, entry.rank))
        return session if session and session.attachment == entry.attachment else None

    def forget_ended(self) -> None:
        """Other brokers have held the shard since, so these say nothing of their ranks."""
        self.by_rank = {key: each for key, each in self.by_rank.items() if each.ended is None}

    def seal(self, most_idle: float) -> None:
        """The epoch is over. Ranks attach to the next one anew, and repeat their calls.

        Any may be in a call of which only the other holder knew, and needs time to repeat it.
        """
        for session in self.by_rank.values():
            session.last_call = max(session.last_call, self._env.now() - most_idle)
            session.retire()
