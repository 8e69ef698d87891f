"""Time as a supervisor has watched it pass. A suspension of the whole job is nobody's stall."""

import time


class WakingClock:
    def __init__(self, longest_gap: float = 3.0) -> None:
        """It must be read more often than that: a longer gap counts only so far."""
        self._longest_gap = longest_gap
        self._now = self._read_at = time.monotonic()

    def now(self) -> float:
        before, self._read_at = self._read_at, time.monotonic()
        self._now += min(self._read_at - before, self._longest_gap)
        return self._now
