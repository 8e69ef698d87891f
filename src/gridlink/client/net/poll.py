"""One read of one input, through all the gets that time out on it."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from gridlink.wire import messages as m
from gridlink.wire.body import Body

_TICKETS = 4096
"""An answer to an older get is thrown away, and the read is then fetched again."""
_FOR_A_REFUSAL = 0.05
_LONG = 10.0
"""A get with such a timeout counts as one with none, or `Deadlock` would not come in seconds."""


class Delivered(NamedTuple):
    reply: m.Delivery
    body: Body | None
    attachment: int


@dataclass(slots=True)
class Poll:
    """What one long get would have: its count of ticks, and an answer however late it comes."""

    time: int
    tick_at: float | None = None
    ticks: int = 0
    unserved: int = 0
    between: float = 0.0
    """For how long the progress thread has found the holders silent."""
    heard: bool = False
    """Whether a broker has had one of its gets in hand since the last tick."""
    why: str = ""
    is_brief: bool = False
    """Whether its last get had a timeout of under a second."""
    may_go_on: bool = False
    others: tuple[str, ...] = ()
    """Both for its next `Get`."""
    timed_out: float = -inf
    """When a get last did, unless the read has been fetched since."""
    given_up: deque[int] = field(default_factory=lambda: deque(maxlen=_TICKETS))
    late: Delivered | None = None
    refusals: int = 0
    is_refused: bool = False
    """Whether another refusal has come too late, since its last get began."""

    def begin_get(
        self,
        timeout: float | None,
        polls: dict[str, "Poll"],
        lately: float,
        alone: Callable[[], bool],
    ) -> None:
        """Work out what else the rank could do. Only a retry shows that, and only of its thread."""
        is_retry = self.timed_out > -inf and not self.is_brief
        self.is_brief, self.may_go_on, self.others = False, False, ()
        if timeout is not None and timeout < _LONG:
            self.is_brief = timeout < 1
            self.may_go_on = self.is_brief or not (is_retry and alone())
            if not self.may_go_on:
                since = min(self.timed_out, lately)
                self.others = tuple(
                    name
                    for name, poll in polls.items()
                    if poll is not self and poll.timed_out > since
                )

    def hear(self, reply: m.Reply, body: Body | None, attachment: int) -> None:
        """The near holder has answered a get that had timed out."""
        self.heard = True
        if type(reply) is m.Notice:
            self.why = reply.text or self.why
        elif type(reply) is m.Failed:
            self.is_refused = True
        elif type(reply) is m.Delivery and (body is not None or self.late is None):
            self.late = Delivered(reply, body, attachment)

    def extra_time(self) -> float:
        """For one get. A late refusal may be out of date, so that get must have its own."""
        refused, self.is_refused = self.is_refused, False
        self.refusals += refused
        return _FOR_A_REFUSAL * 2.0**self.refusals if refused else 0.0

    def begin_anew(self) -> None:
        """It has ended in an error, which the rank may yet try again."""
        self.tick_at, self.why, self.between = None, "", 0.0
        self.refusals, self.is_refused = 0, False

    def forget_answers(self) -> None:
        self.given_up.clear()
        self.late = None
