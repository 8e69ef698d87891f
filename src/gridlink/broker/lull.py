"""Work that can wait for a pause in a shard's exchange.

The pause counts from the shard's latest piece or delivery. Counting from the one that made the work
due would put an early rank's work into the late ranks' exchange.
"""

from collections.abc import Callable
from math import inf

from gridlink.broker.holding import Holding

_TIMER_STEP = 0.002


class Lull:
    def __init__(self, holding: Holding, action: Callable[[], None]) -> None:
        self._holding, self._action = holding, action
        self._pause, self._deadline = 0.0, inf
        self._alarm = holding.alarm(self._look)

    @property
    def pending(self) -> bool:
        return self._deadline < inf

    def expect(self, pause: float, longest: float) -> None:
        """Act once nothing has stirred for `pause`, but within `longest` of the first such call."""
        if pause != self._pause or self._deadline == inf:
            self._holding.stirred_at = now = self._holding.env.now()
            self._pause, self._deadline = pause, min(self._deadline, now + longest)
            self._alarm.set(min(pause, longest))

    def cancel(self) -> None:
        """For good."""
        self._alarm.cancel()

    def _look(self) -> None:
        holding = self._holding
        left = min(holding.stirred_at + self._pause, self._deadline) - holding.env.now()
        if left > _TIMER_STEP:
            self._alarm.set(left)
        else:
            self._deadline = inf
            self._action()
