"""When one field's puts or gets are due, and the mistakes that a model can make with time."""

from gridlink.errors import UsageError


class Clock:
    def __init__(self, period: int, lag: int, runtime: int) -> None:
        self._period, self._runtime = period, runtime
        self.next_due = (period if lag > 0 else 0) - lag  # With a lag, a file answers time 0.
        self.latest: int | None = None

    @property
    def is_running(self) -> bool:
        return self.next_due < self._runtime

    def strikes(self, time: int) -> bool:
        """Note a call, and say whether it is due."""
        if time >= self._runtime:
            raise UsageError(f"the time must be less than $RUNTIME, which is {self._runtime}.")
        if self.latest is not None and time < self.latest:
            raise UsageError(f"time cannot go back, and the last call was for {self.latest}.")
        if time == self.latest == self.next_due - self._period:
            raise UsageError("the field has been exchanged for this time already.")
        if time > self.next_due:
            raise UsageError(
                f"the model has stepped over the coupling time {self.next_due}. The period, "
                f"{self._period}, and any LAG must fit its steps."
            )
        self.latest = time
        if is_due := time == self.next_due:
            self.next_due += self._period
        return is_due
