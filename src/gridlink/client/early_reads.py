"""The order of the reads that an `initial` file answers."""

from gridlink.config.coupling import Coupling
from gridlink.errors import StepReleased, UsageError


class EarlyReads:
    def __init__(self, coupling: Coupling, begin: int, unread: int) -> None:
        """`unread` is where the last life had come to."""
        self._coupling, self._unread = coupling, unread
        first = coupling.round_up(begin) if coupling.input.initial else coupling.first
        self.times = range(first, coupling.first, coupling.input.every)
        self.next: int | None = None
        """This life's next read, once it has made one of these."""
        self.told = -1
        """What the holders were last told of that."""

    def next_time(self, unread: int, restart_time: int) -> int:
        """For a life that has made no later read. An earlier life's may have to be made again."""
        if self.next is not None:
            return self.next
        if unread == self._coupling.first:
            start = max(restart_time, self._unread, self._coupling.initial_reads.start)
            return next((t for t in self.times if t >= start), unread)
        return unread

    def check(self, time: int, later: int | None, kept: int) -> None:
        """`later` is the life's next read, if it has made a later one, and `kept` its oldest."""
        expected = self.next if later is None else later
        if expected not in (None, time) and (time in self.times or later is None):
            raise UsageError(f"gets go in order, and the next is at t={expected}.")
        if time in self.times and kept > self._coupling.first:
            raise StepReleased(
                f"this read is no longer kept; the oldest is at t={kept}.", time=time
            )
