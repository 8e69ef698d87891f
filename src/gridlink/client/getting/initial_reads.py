"""The reads that an `initial` file answers, before the first that holds a put."""

from collections.abc import Callable

from gridlink.client.frame import Frame
from gridlink.client.getting.between import AnyInput
from gridlink.client.getting.confirmation import Confirmation
from gridlink.client.getting.input import deadline_of
from gridlink.client.getting.read_cursor import ReadReceipt
from gridlink.client.net.session import Session
from gridlink.config.edits.history import first_initial_read
from gridlink.config.times.periods import due_times
from gridlink.errors import StepReleased


class InitialReads:
    def __init__(
        self,
        session: Session,
        flow: AnyInput,
        read: Callable[[int, float], Frame],
    ) -> None:
        self._session, self._read = session, read
        self._cursor, self.cursors = flow.cursor, flow.cursors
        self._coupling = coupling = flow.coupling
        self._confirmation = Confirmation(session)
        self.times = due_times(coupling.input.every, first_initial_read(coupling), coupling.first)

    def next_time(self) -> int:
        """For a life that has made no read, of an input of which no put has been read."""
        coupling = self._coupling
        start = max(self._session.restart_time, self._cursor.early, coupling.initial_reads.start)
        return next((time for time in self.times if time >= start), coupling.first)

    def check_first_get(self, time: int) -> None:
        """Raise if a life's first get would pass over one of these reads.

        A model may do without them, but not once it has begun them, unless it has checkpoints.
        """
        cursor, coupling = self._cursor, self._coupling
        if coupling.checkpoint_every or not 0 < cursor.offered <= coupling.first:
            return
        if (unread := self.next_time()) < min(time, coupling.first):
            raise cursor.would_skip(unread)

    def fetch(self, time: int, began: float, timeout: float | None) -> Frame:
        self._cursor.check_next(time)
        if (kept := max(each.oldest_kept for each in self.cursors)) > self._coupling.first:
            text = f"this read is no longer kept; the oldest is at t={kept}."
            raise StepReleased(text, time=time)
        for cursor in self.cursors:
            cursor.tell_receipt()
        session, name, deadline = self._session, self._coupling.name, deadline_of(began, timeout)
        self._confirmation.ask(self._cursor.coupling.name, time)
        self._confirmation.wait(began, deadline, session.poll(name, time))
        del session.polls[name]
        return self._read(time, deadline)

    def commit(self, time: int) -> ReadReceipt:
        receipt = [0], 0, time + self._coupling.input.every
        for cursor in self.cursors:
            cursor.passed_initial(receipt)
        return receipt
