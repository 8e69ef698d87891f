"""The order of the reads that an input's `initial` file answers. No broker knows of them."""

from gridlink.config.coupling import Coupling
from gridlink.errors import StepReleased, UsageError


class EarlyReads:
    def __init__(self, coupling: Coupling, begin: int) -> None:
        self._coupling = coupling
        first = coupling.round_up(begin) if coupling.input.initial else coupling.first
        self.times = range(first, coupling.first, coupling.input.every)
        self.next: int | None = None
        """This life's next read, once it has made one of these."""

    def next_time(self, unread: int, restart_time: int) -> int:
        """For a life that has made no later read. An earlier life's may have to be made again."""
        if self.next is not None and self.next in self.times:
            return self.next
        if self.next is None and unread == self._coupling.first:
            return next((time for time in self.times if time >= restart_time), unread)
        return unread

    def check(self, time: int, later: int | None, kept: int) -> None:
        """`later` is the life's next read, if it has made a later one, and `kept` its oldest."""
        expected = self.next if later is None else later
        if expected not in (None, time) and (time in self.times or expected in self.times):
            raise UsageError(f"gets go in order, and the next is at t={expected}.")
        if time in self.times and kept > self._coupling.first:
            raise StepReleased(
                f"this read is no longer kept; the oldest is at t={kept}.", time=time
            )
