"""When the puts or gets of an entry are due, and the mistakes that a model can make with time."""

from gridlink.errors import UsageError
from gridlink.oasis.roles import Port


class Clock:
    """As in OASIS, a model may leave out an entry's first coupling times, but no later one.

    Where no partner waits, it may leave out any.
    """

    def __init__(self, port: Port, lag: int, runtime: int) -> None:
        self._period, self._runtime = port.entry.period, runtime
        first = (self._period if lag > 0 else 0) - lag  # With a lag, a file answers the first get.
        self.next_due = dict.fromkeys(port.levels, first)
        self.latest: dict[str, int] = {}
        self.origin = 0
        """The model time of the entry's first get, which is time 0 in the run."""
        self._may_begin_late = not port.begins_at_zero
        self._travels = port.entry.travels

    @property
    def is_running(self) -> bool:
        return max(self.next_due.values()) < self._runtime

    def strikes(self, field: str, time: int) -> bool:
        """Note a call, and say whether it is due."""
        latest, due = self.latest.get(field), self.next_due[field]
        if time >= self._runtime:
            raise UsageError(f"the time must be less than $RUNTIME, which is {self._runtime}.")
        if time < 0 and (time - due) % self._period == 0:
            raise UsageError("an exchange before time 0 is not supported.")
        if latest is not None and time < latest:
            raise UsageError(f"time cannot go back, and the last call was for {latest}.")
        if time == latest == due - self._period:
            raise UsageError("the field has been exchanged for this time already.")
        if time > due and not self._travels:
            self.next_due[field] = due = time + (due - time) % self._period
        if time > due and self._may_begin_late:
            left_out = time - due + (due - time) % self._period
            self.origin, due = self.origin + left_out, due + left_out
            self.next_due = dict.fromkeys(self.next_due, due)
        if time > due:
            raise UsageError(
                f"the model has stepped over the coupling time {due}. The period, "
                f"{self._period}, and any LAG must fit its steps."
            )
        self.latest[field] = time
        if time == due:
            self.next_due[field], self._may_begin_late = due + self._period, False
        return time == due
