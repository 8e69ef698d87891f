"""The ranks of one shard that are, or were, connected to this broker."""

from dataclasses import dataclass
from typing import Literal

from gridlink.wire import messages as m
from gridlink.wire.env import Env, Peer
from gridlink.wire.report import Failure
from gridlink.wire.segment import Segment
from gridlink.wire.status import Timing

FENCED = Failure("UsageError", "another process has joined as this rank, and has taken its place.")


@dataclass(slots=True)
class Waiting:
    ticket: int
    call: Literal["put", "get"]
    name: str
    time: int
    since: float
    told: tuple[str, bool] | None = None


@dataclass(slots=True, eq=False)
class Session:
    peer: Peer
    component: str
    rank: int
    attachment: tuple[int, int]
    """The rank's life, and how often that life has attached."""
    generation: int
    last_call: float
    ended: float | None = None
    waiting: Waiting | None = None
    cancelled: int = 0
    """The last ticket given up. The news may overtake a call that comes by way of the head."""
    parting: Failure | None = None
    timing: Timing | None = None
    reason: str = ""

    def fail(self, ticket: int, failure: Failure) -> None:
        self.waiting = None
        self.peer.send(m.Failed(ticket, failure))

    def tell(self, text: str, aloud: bool = False) -> None:
        """Say why the call waits, if that is news."""
        if self.waiting and self.waiting.told != (text, aloud):
            self.waiting.told = text, aloud
            self.peer.send(m.Notice(self.waiting.ticket, text, aloud))


class Sessions:
    def __init__(self, env: Env) -> None:
        self._env = env
        self.by_peer: dict[Peer, Session] = {}
        self.by_rank: dict[tuple[str, int], Session] = {}
        self._segments: dict[tuple[str, int], dict[tuple[int, int], Segment]] = {}

    def attach(self, peer: Peer, attach: m.Attach) -> Session | None:
        """None if a later attachment of the rank is known."""
        key, attachment = (attach.component, attach.rank), (attach.life, attach.attachment)
        earlier = self.by_rank.get(key)
        if earlier and earlier.attachment > attachment:
            if earlier.attachment[0] > attach.life:
                peer.send(m.Failed(0, FENCED))
            return None
        session = Session(peer, *key, attachment, attach.generation, self._env.now())
        if earlier:
            earlier.waiting = None
            self.by_peer.pop(earlier.peer, None)
            if earlier.attachment[0] < attach.life:
                earlier.fail(0, FENCED)
            else:
                session.timing, session.last_call = earlier.timing, earlier.last_call
                session.reason = earlier.reason
        self.by_peer[peer] = self.by_rank[key] = session
        if peer.segment:
            self._segments.setdefault(key, {})[attachment] = peer.segment
        return session

    def closed(self, peer: Peer) -> None:
        if session := self.by_peer.pop(peer, None):
            session.ended = self._env.now() - peer.silent_for
            session.waiting = None

    def author(self, entry: m.Entry) -> Session | None:
        return self.attached(entry.component, entry.rank, entry.attachment)

    def attached(self, component: str, rank: int, attachment: tuple[int, int]) -> Session | None:
        session = self.by_rank.get((component, rank))
        return session if session and session.attachment == attachment else None

    def segment(self, entry: m.Entry) -> Segment:
        """A segment outlives its connection, for the puts that are still on their way."""
        return self._segments[entry.component, entry.rank][entry.attachment]

    def drop_segments(self, entry: m.Entry, inclusive: bool) -> None:
        """No entry after this one is from an earlier attachment of its rank."""
        segments = self._segments.get((entry.component, entry.rank), {})
        for attachment in list(segments):
            if attachment < entry.attachment or (inclusive and attachment == entry.attachment):
                del segments[attachment]

    def seal(self) -> None:
        """The epoch is over. Ranks attach to the next one anew, and repeat their calls."""
        self._segments.clear()
        for session in self.by_rank.values():
            session.waiting = None
