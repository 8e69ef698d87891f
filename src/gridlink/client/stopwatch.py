"""Where a rank's time goes: computing, waiting for others, or in Gridlink."""

from collections import deque
from collections.abc import Sequence

from gridlink.client.getting.between import AnyInput
from gridlink.client.native import _calls
from gridlink.client.net.session import Session
from gridlink.client.putting.output import Output
from gridlink.wire import messages as m
from gridlink.wire.status import Timing

_TELL_EVERY = 1.0
_RECENT = 12
"""So many steps are recent, or seconds if steps are shorter."""


class Stopwatch(_calls.Times):
    def __init__(self, session: Session, flows: Sequence[AnyInput | Output]) -> None:
        self._session, self._now, self._flows = session, session.poller.now, flows
        self._first: tuple[float, int] | None = None
        self.latest = -1
        self._unread = {flow for flow in flows if not isinstance(flow, Output)}
        self._steps: deque[tuple[float, int]] = deque(maxlen=_RECENT + 1)
        """When a call first reached a model time. So they span whole steps."""

    def account(self, began: float, time: int, input: AnyInput | None = None) -> None:
        """A put has returned, or a get of this input."""
        now = self._now()
        self.in_calls += now - began
        self.ended, self.time = now, time
        if self._unread and input in self._unread:
            self._leave_out(input, now - began)
        if time > self.latest:
            self.latest = time
            if not self._steps or now >= self.step_at:
                self._steps.append((now, time))
                self.step_at = now + _TELL_EVERY
        if now >= self.tell_at:
            self._first = self._first or (now if input else began, time)
            self.tell_at = now + _TELL_EVERY
            self.tell(self._speed())

    def account_failure(self, began: float, input: AnyInput) -> None:
        """A get has raised, as when its timeout ran out. Its wait was no computing."""
        if input not in self._unread:
            self.ended = self._now()
            self.in_calls += self.ended - began

    def tell(self, speed: float | None) -> None:
        timed, segment = m.Timed(self.timing(), speed), self._session.segment
        if segment is None:
            self._session.post(timed)
        else:
            segment.show(timed)

    def _leave_out(self, input: AnyInput, seconds: float) -> None:
        """An input's first get waits for its producer to start and for a plan, not for a step."""
        self._unread.remove(input)
        self.in_calls, input.waited = self.in_calls - seconds, 0.0
        self._first = self._first and (self._first[0] + seconds, self._first[1])

    def _speed(self) -> float | None:
        (began, first), (ended, last) = self._steps[0], self._steps[-1]
        return (last - first) / (ended - began) if ended > began else None

    def timing(self) -> Timing:
        if self._first is None:
            return Timing()
        waiting = min(self.in_calls, self.waited + sum(flow.waited for flow in self._flows))
        computing = self.ended - self._first[0] - self.in_calls
        return Timing(computing, waiting, self.in_calls - waiting, self.time - self._first[1])
