"""Where a rank's time goes: computing, waiting for others, or in Gridlink."""

from collections.abc import Sequence

from gridlink.client.inflow import Inflow
from gridlink.client.outflow import Outflow
from gridlink.client.session import Session
from gridlink.wire import messages as m
from gridlink.wire.status import Timing

_TELL_EVERY = 1.0


class Stopwatch:
    def __init__(self, session: Session, flows: Sequence[Inflow | Outflow]) -> None:
        self._session, self._port, self._flows = session, session.port, flows
        self._in_calls = self._tell_at = 0.0
        self._first: tuple[float, int] | None = None
        self._last = 0.0, 0

    def account(self, began: float, time: int, inflow: Inflow | None = None) -> None:
        """A put has returned, or a get of this inflow."""
        now = self._port.now()
        self._in_calls += now - began
        self._last = now, time
        if now >= self._tell_at:
            if self._first is None and inflow:  # It waited for the run to begin, not for a step.
                began, self._in_calls, inflow.waited = now, 0.0, 0.0
            self._first = self._first or (began, time)
            self._tell_at = now + _TELL_EVERY
            self._session.post(m.Timed("", 0, 0, self.timing()))

    def timing(self) -> Timing:
        if self._first is None:
            return Timing()
        waiting = min(self._in_calls, sum(flow.waited for flow in self._flows))
        computing = self._last[0] - self._first[0] - self._in_calls
        return Timing(computing, waiting, self._in_calls - waiting, self._last[1] - self._first[1])
