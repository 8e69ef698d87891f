"""The processor time that the coupler takes, as one rank sees it."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from gridlink.apps.demo.synthetic import Floats
from gridlink.apps.demo.usage import cpu_seconds


class Meter:
    """All that the rank's threads do outside the model's own code is the coupler's."""

    def __init__(self, broker: int, consumers: list[int]) -> None:
        self._pids = [broker, *consumers]
        self._own, self._own_since = 0.0, time.thread_time()
        self._last = self._read()

    @contextmanager
    def own_code(self) -> Iterator[None]:
        self._own_since = time.thread_time()
        yield
        self._own += time.thread_time() - self._own_since

    def lap(self) -> tuple[float, float, float]:
        """Seconds since the last lap, in the rank, its broker and the consumers.

        Call it within `own_code`, so that measuring does not count as coupling.
        """
        before, self._last = self._last, self._read()
        rank, broker, *consumers = np.fmax(self._last - before, 0).tolist()
        return rank, broker, sum(consumers)

    def _read(self) -> Floats:
        own = self._own + time.thread_time() - self._own_since
        return np.array([time.process_time() - own, *map(cpu_seconds, self._pids)])
