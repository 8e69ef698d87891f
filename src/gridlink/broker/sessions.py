"""The ranks of one shard that are, or were, connected to this broker."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from typing import Literal

from gridlink.broker.state.rank_state import RankState
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Env, Peer
from gridlink.wire.lines import Line
from gridlink.wire.records import FENCED
from gridlink.wire.report import Failure
from gridlink.wire.segment import Segment
from gridlink.wire.sockets import SILENCE
from gridlink.wire.status import Timing

_TO_LEAVE = 2.0
"""Seconds in which a rank that does not catch a call's error has gone, as by MPI_Abort."""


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
    only_asks: bool = False
    """It is a question about an input, which shows nothing of where the model is."""


@dataclass(slots=True)
class Asked:
    """A read that a rank has asked for and not had. Once it asks again, it is *polling*.

    Between its gets such a rank waits for nobody, but its read is fetched and looked into.
    """

    name: str
    time: int
    since: float
    tickets: deque[int] = field(default_factory=lambda: deque(maxlen=256))
    why: str = ""
    failure: Failure | None = None
    """From the latest survey. It may be out of date by the rank's next get."""
    failing: bool = False
    """Whether there was one at its last get too, so that one long get would have failed."""
    last: float = 0.0
    patient_gets: int = 0
    """How many of its last gets in a row were willing to wait a second."""
    may_go_on: bool = False
    others: tuple[str, ...] = ()
    """Both as in its last get."""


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
    line: Line | None = None
    """Native threads serve it, at the far holder."""
    ended: float | None = None
    lifeline: Peer | None = None
    vouched: bool = False
    """Whether its kernel was answering on that, at the last look since it ended."""
    waiting: Waiting | None = None
    logged_gets: dict[str, int] = field(default_factory=dict)
    """At far, by input: the time of the get that was its last entry. The cursor cannot say that
    the disks know of an offer, since a `ConfirmLife` makes one outside the log."""
    synced_gets: dict[str, int] = field(default_factory=dict)
    """Likewise, of the last `ConfirmLife` that was synced. A poll repeats it."""
    asked: dict[str, Asked] = field(default_factory=dict)
    delivered: dict[str, int] = field(default_factory=dict)
    """By input: the last read that was answered. The rank keeps an answer that comes late."""
    cancelled: int = 0
    """The latest ticket given up. The news may overtake several gets that come by the log."""
    exit_cause: Failure | None = None
    leaves_by: float = inf
    """If its process lives longer, that was not why it left."""
    timing: Timing | None = None
    speed: float | None = None
    reason: str = ""

    def away(self, now: float) -> float:
        """For how long there has been no sign of its process. 0 while there is."""
        return 0.0 if self.ended is None or self.vouched else max(now - self.ended, 1e-9)

    def look_at_lifeline(self) -> None:
        """A dead process's socket may still answer probes, but data makes it reset."""
        if self.ended is None or self.lifeline is None:
            return
        answers = (silence := self.lifeline.silence()) < SILENCE
        if answers and self.vouched:
            self.ended = max(self.ended, self.env.now() - silence)
        elif answers:
            self.lifeline.send(m.Ping())
        self.vouched = answers

    def begin_wait(self, ticket: int, call: Literal["put", "get"], name: str, time: int) -> Waiting:
        self.waiting = Waiting(ticket, call, name, time, self.env.now())
        return self.waiting

    def ask(self, get: m.Get) -> Asked:
        now, asked = self.env.now(), self.asked.get(get.input)
        if asked is None or asked.time != get.time:
            asked = self.asked[get.input] = Asked(get.input, get.time, now)
        asked.tickets.append(get.ticket)
        asked.last, asked.patient_gets = now, 0 if get.brief else asked.patient_gets + 1
        asked.may_go_on, asked.others = get.may_go_on, get.others
        return asked

    def wants(self, get: m.Get) -> bool:
        """Whether the rank waits in this get, or polls for its read."""
        asked = self.asked.get(get.input)
        polls = asked is not None and asked.time == get.time and len(asked.tickets) > 1
        return polls or self.waits_on(get.ticket)

    def polls(self) -> list[Asked]:
        return [each for each in self.asked.values() if len(each.tickets) > 1]

    def has_read(self, input: str, unread: int) -> None:
        if input in self.asked and self.asked[input].time < unread:
            del self.asked[input]

    def deliver(self, get: m.Get, delivery: m.Delivery, body: Body | None) -> None:
        """A rank that polls may be in another call by now."""
        self.asked.pop(get.input, None)
        self.delivered[get.input] = get.time
        if self.waits_on(get.ticket):
            self.reply(delivery, body)
        else:
            self.peer.send(delivery, body)

    def refuse(self, get: m.Get, failure: Failure) -> None:
        """A rank that is between polls is refused anew at its next, and allows time for that."""
        if self.waits_on(get.ticket):
            self.fail(get.ticket, failure)
        elif self.wants(get):
            del self.asked[get.input]
            self.peer.send(m.Failed(get.ticket, failure))

    def diagnose(self, ticket: int, diagnosis: m.Diagnosis) -> None:
        """A deadlock is over once one of its gets has timed out, unless another as long follows."""
        failure = diagnosis.failure
        asked = next((each for each in self.asked.values() if ticket in each.tickets), None)
        if asked:
            asked.why = diagnosis.text
            is_deadlock = failure and failure.kind == "Deadlock"
            if is_deadlock and asked.patient_gets > 1 and self.waits_on(asked.tickets[-1]):
                ticket = asked.tickets[-1]
        if self.waits_on(ticket) and failure:
            self.fail(ticket, failure)
        elif self.waits_on(ticket):
            self.tell(diagnosis.text, diagnosis.aloud)
        elif asked and failure and failure.kind != "Deadlock":
            asked.failure = failure

    def waits_on(self, ticket: int) -> bool:
        return self.waiting is not None and self.waiting.ticket == ticket

    def reply(self, reply: m.Reply, body: Body | None = None) -> None:
        """The rank may wait in another call than the one that this answers."""
        if self.waits_on(reply.ticket):
            self.waiting, self.last_call = None, self.env.now()
        self.peer.send(reply, body)

    def fail(self, ticket: int, failure: Failure) -> None:
        """Ticket 0 stands for all its calls."""
        if self.waiting and ticket in (0, self.waiting.ticket):
            if self.waiting.call == "get":
                self.asked.pop(self.waiting.name, None)
            self.waiting, self.last_call = None, self.env.now()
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

    def hear_abort(self, abort: m.Abort) -> None:
        self.exit_cause = abort.cause
        self.leaves_by = self.env.now() + _TO_LEAVE if abort.may_stay else inf

    def take_timing(self) -> None:
        if self.segment and (timed := self.segment.timed()):
            self.timing, self.speed = timed.timing, timed.speed

    def retire(self) -> None:
        """No more calls of this attachment are served."""
        self.take_timing()
        if self.line:
            self.line.retire()
        self.waiting = self.member = self.segment = self.line = None
        self.asked.clear()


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
            else:  # Records that went back may have given this life's number again.
                peer.close()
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
            if session.ended > session.leaves_by:
                session.exit_cause = None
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
            for asked in session.asked.values():
                asked.since = min(now, asked.since + pause)

    def author(self, entry: m.LogEntry) -> RankSession | None:
        session = self.by_rank.get((entry.component, entry.rank))
        return session if session and session.attachment == entry.attachment else None

    def forget_ended(self) -> None:
        """Other brokers have held the shard since, so these say nothing of their ranks."""
        self.by_rank = {key: each for key, each in self.by_rank.items() if each.ended is None}

    def seal(self) -> None:
        """The epoch is over. Ranks attach to the next one anew, and repeat their calls."""
        for session in self.by_rank.values():
            session.retire()

    def limit_idleness(self, seconds: float) -> None:
        """Any rank may be in a call of which only the other holder knew, and have to repeat it."""
        for session in self.by_rank.values():
            session.last_call = max(session.last_call, self._env.now() - seconds)
