"""One input of one rank: the order of its reads, and the path that each takes."""

from collections.abc import Mapping
from functools import partial
from math import inf
from typing import Any

from numpy.typing import NDArray

from gridlink.client.direct import Receiver
from gridlink.client.frame import Finisher, Frame
from gridlink.client.session import Session
from gridlink.config.coupling import Coupling
from gridlink.errors import StepReleased, UsageError
from gridlink.plan import codec
from gridlink.plan.registration import Registration
from gridlink.plan.schedule import Part
from gridlink.wire import messages as m

Out = Mapping[str, NDArray[Any]]

TRUST = 0.5
"""How long a rank waits for direct packets alone, before it asks the holders as well."""
LEAST_TIMEOUT = 0.1
"""Time to ask the holders, without which polling with no timeout would never find a read."""


class Inflow:
    def __init__(
        self,
        session: Session,
        coupling: Coupling,
        registration: Registration,
        joined: m.Joined,
        guest: bool,
    ) -> None:
        self._session, self.coupling, self._registration = session, coupling, registration
        self._name = coupling.name
        detached = coupling.first, coupling.first, coupling.first
        self._kept, self._unread, self._reach = joined.inputs.get(coupling.name, detached)
        self._may_have_gaps = guest or joined.resumed or self._reach == m.ANY
        """Whether reads after its cursor may have been released."""
        self._expected: int | None = None
        self._finisher: Finisher | None = None
        self._receiver: Receiver | None = None
        self.waited = 0.0

    @property
    def made_before(self) -> int:
        """Reads before this time are known to have been made."""
        return self._reach if self._expected is None else max(self._expected, self._unread)

    def next_time(self) -> int:
        if self._expected is not None:
            return self._expected
        if self._may_have_gaps and (oldest := self._oldest(inf)) > self._unread:
            # No producer is to wait for the reads that this rank can no longer make.
            self._session.done(m.Done("", 0, 0, self._name, oldest - self.coupling.input.every))
            return oldest
        return self._unread

    def get(self, time: int, timeout: float | None, out: Out | None) -> Frame:
        session, receiver = self._session, self._receiver
        began = session.port.now()
        deadline = inf if timeout is None else began + max(timeout, LEAST_TIMEOUT)
        if time != self._expected:
            self._check_order(time, deadline)
        if out is not None and self._finisher:
            self._finisher.check(out)
        try:
            direct = receiver is not None and self._await_packets(receiver, time, deadline)
            delivery = None if direct else self._fetch(time, deadline, asked=direct is None)
        finally:
            self.waited += session.port.now() - began
        assert self._finisher is not None
        if delivery is None:
            assert receiver is not None
            frame = self._finisher.finish_packets(time, receiver.packets(time), out)
        else:
            if out is not None:
                self._finisher.check(out)
            frame = self._finisher.finish(time, delivery, out)
        if self._receiver:
            self._receiver.passed(time)
        self._expected = time + self.coupling.input.every
        session.done(m.Done("", 0, 0, self._name, time))
        return frame

    def _await_packets(self, receiver: Receiver, time: int, deadline: float) -> bool | None:
        """True if they are here, False if they were not expected, None if they are late."""
        session, port = self._session, self._session.port
        if not receiver.expects(time) and not (port.wait(0) and receiver.expects(time)):
            return False
        session.wait(session.submit(m.Ask("", 0, 0, self._name, time, False, False)), deadline)
        if receiver.has(time):
            return True
        end = min(deadline, port.now() + TRUST)
        while receiver.expects(time) and (left := end - port.now()) > 0 and not session.fatal:
            port.wait(left)
            if receiver.has(time):
                return True
        return None

    def _fetch(self, time: int, deadline: float, asked: bool) -> Any:
        """The holders' delivery; or None if the read is on record, and packets came first."""
        session, receiver = self._session, self._receiver
        call = session.submit(m.Ask("", 0, 0, self._name, time, True, self._finisher is None))
        session.wait(
            call, deadline, until=partial(receiver.has, time) if receiver and asked else None
        )
        if call.reply is None:
            return session.drop(call)
        if self._finisher is None:
            part = codec.decode(session.schedules.pop(self._name).data, Part)
            self._finisher = Finisher(self.coupling, part, self._registration)
            if part.lanes:
                self._receiver = receiver = Receiver(session.port, self.coupling, part.lanes)
        if receiver:
            receiver.connect(call.reply.addresses)
        assert call.body is not None
        return call.body.data

    def _oldest(self, deadline: float) -> int:
        session = self._session
        return int(session.wait(session.submit(m.Probe("", 0, 0, self._name)), deadline).reply.time)

    def _check_order(self, time: int, deadline: float) -> None:
        coupling, session = self.coupling, self._session
        if not coupling.exists(time):
            first, every = coupling.first, coupling.input.every
            raise UsageError(
                f"this input is read at {first}, {first + every}, {first + 2 * every} and so on. "
                "link.due(input, t) says when."
            )
        if self._expected is not None:
            raise UsageError(f"gets go in order, and the next is at t={self._expected}.")
        oldest = coupling.round_up(session.restart_time) if coupling.checkpoint_every else m.ANY
        oldest = min(oldest, self._kept)
        if time < oldest:
            text = f"this read is no longer kept; the oldest is at t={oldest}."
            raise StepReleased(text, session.component, session.rank, time)
        if time > self._reach and not (self._may_have_gaps and time <= self._oldest(deadline)):
            raise UsageError(f"it would skip the read at t={self._unread}, which is not made yet.")
