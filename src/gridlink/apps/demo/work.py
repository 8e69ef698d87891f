"""The arithmetic that stands for a model's step. Whatever takes its core makes it last longer."""

import os
import time
from itertools import count

import numpy as np

from gridlink.apps.demo.scenario import Scenario

_SHAPE = 16, 8192
"""A megabyte, so that the coupler finds the core's cache cold. A turn takes one row."""


def core_share(scenario: Scenario) -> float:
    """How much of a core a model rank has to itself on this machine."""
    ranks = len(scenario.places()) / (scenario.machines if scenario.apart else 1)
    return min(1, len(os.sched_getaffinity(0)) / ranks)


class Work:
    def __init__(self) -> None:
        self._rows = list(np.ones(_SHAPE))

    def until(self, thread_time: float) -> int:
        """Work until the thread has had that much processor time. Returns the turns done."""
        for turn in count(1):
            row = self._rows[turn % len(self._rows)]
            np.sqrt(np.add(row, 0.3, out=row), out=row)
            if time.thread_time() >= thread_time:
                break
        return turn
