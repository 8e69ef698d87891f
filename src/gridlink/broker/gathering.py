"""When parcels that wait for each other's company are sent on."""

from collections.abc import Callable

from gridlink.wire.env import Alarm, Env

HOLD = 0.05
"""The longest that parcels wait, at the sender and again at the relay."""


class Gathering:
    """For each read, it expects the sources that it heard for the read before."""

    def __init__(self, env: Env, flush: Callable[[], None]) -> None:
        self._alarm = Alarm(env, flush)
        self.time = -1
        """Of the latest read."""
        self._expected: set[object] = set()
        self._heard: set[object] = set()

    def hear(self, source: object, time: int, full: bool = False) -> None:
        if time > self.time:
            self.time, self._expected, self._heard = time, self._heard, set()
        if time == self.time:
            self._heard.add(source)
            self._expected.discard(source)
        self._alarm.set(HOLD if self._expected and time == self.time and not full else 0)
