"""When parcels that wait for each other's company are sent on."""

from collections.abc import Callable

from gridlink.wire.env import Alarm, Env

HOLD = 0.05
"""The longest that parcels wait, at the sender and again at the relay."""


class Gathering:
    """Flushes once the last round's sources are heard. One that is heard again begins a round."""

    def __init__(self, env: Env, flush: Callable[[], None]) -> None:
        self._alarm = Alarm(env, flush)
        self._expected: set[object] = set()
        self._heard: set[object] = set()

    def hear(self, source: object, full: bool = False) -> None:
        if source in self._heard:
            self._expected, self._heard = self._heard, set()
        self._heard.add(source)
        self._expected.discard(source)
        self._alarm.set(HOLD if self._expected and not full else 0)
