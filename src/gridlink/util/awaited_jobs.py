"""Jobs that calls wait for."""

from collections.abc import Callable
from functools import partial


class AwaitedJobs:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._began: dict[object, float] = {}

    def begin(self) -> Callable[[], object]:
        """Gives the function that ends it."""
        self._began[job := object()] = self._now()
        return partial(self._began.pop, job, None)

    def clear(self) -> None:
        self._began.clear()

    @property
    def age(self) -> float:
        """Of the oldest, in seconds, or 0 if there is none."""
        return self._now() - next(iter(self._began.values())) if self._began else 0.0
