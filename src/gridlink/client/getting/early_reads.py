"""The reads that an `initial` file answers."""

from collections.abc import Callable
from math import inf

from gridlink.client.frame import Frame
from gridlink.client.getting.confirmation import Confirmation
from gridlink.client.getting.input import LEAST_TIMEOUT, Input
from gridlink.client.getting.merged_input import MergedInput
from gridlink.client.getting.read_cursor import ReadReceipt
from gridlink.client.net.session import Session
from gridlink.config.times.periods import due_times
from gridlink.errors import StepReleased, UsageError


class EarlyReads:
    def __init__(
        self,
        session: Session,
        flow: Input | MergedInput,
        begin: int,
        read: Callable[[int, float], Frame],
    ) -> None:
        self._session, self._flow, self._read = session, flow, read
        self._coupling = coupling = flow.coupling
        self._confirmation = Confirmation(session)
        first = coupling.round_up(begin) if coupling.input.initial else coupling.first
        self.times = due_times(coupling.input.every, first, coupling.first)
        self.next: int | None = None
        """This life's next read, once it has made one of these."""
        self._told = -1
        """What the holders were last told of that."""

    def next_time(self, unread: int, restart_time: int) -> int:
        """For a life that has made no later read. An earlier life's may have to be made again."""
        if self.next is not None:
            return self.next
        if unread == self._coupling.first:
            start = max(restart_time, self._flow.early_unread, self._coupling.initial_reads.start)
            return next((t for t in self.times if t >= start), unread)
        return unread

    def answers(self, time: int) -> bool:
        """Whether the file has this read. Raises if it is out of order."""
        if not self.times:
            return False
        later, kept = self._flow.cursor.next, self._flow.oldest_kept
        expected = self.next if later is None else later
        if expected not in (None, time) and (time in self.times or later is None):
            raise UsageError(f"gets go in order, and the next is at t={expected}.")
        if time in self.times and kept > self._coupling.first:
            raise StepReleased(
                f"this read is no longer kept; the oldest is at t={kept}.", time=time
            )
        self.tell()
        return time in self.times

    def fetch(self, time: int, began: float, timeout: float | None) -> Frame:
        session, name = self._session, self._coupling.name
        deadline = inf if timeout is None else began + max(timeout, LEAST_TIMEOUT)
        self._confirmation.ask(self._coupling.each_part()[-1].name, time)
        self._confirmation.wait(began, deadline, session.poll(name, time))
        del session.polls[name]
        return self._read(time, deadline)

    def commit(self, time: int) -> ReadReceipt:
        """No holder sees the receipt. A later call tells them that this get has returned."""
        self.next = time + self._coupling.input.every
        return [0], 0, 0

    def take_back(self, time: int) -> None:
        self.next = time

    def tell(self) -> None:
        if self.next is not None and self.next != self._told:
            self._told = self.next
            self._flow.cursor.tell_early(self.next)
