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
        self._own = 0.0
        self._last = self._read()

    @contextmanager
    def own_code(self) -> Iterator[None]:
        before = time.thread_time()
        yield
        self._own += time.thread_time() - before

    def lap(self) -> tuple[float, float, float]:
        """Seconds since the last lap, in the rank, its broker and the consumers."""
        before, self._last = self._last, self._read()
        rank, broker, *consumers = np.fmax(self._last - before, 0).tolist()
        return rank, broker, sum(consumers)

    def _read(self) -> Floats:
        return np.array([time.process_time() - self._own, *map(cpu_seconds, self._pids)])
