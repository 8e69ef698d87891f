"""How long to leave a run alone between two requests for its status.

A status takes the coordinator's whole attention, for a time that grows with the ranks.
"""

from gridlink.spec import RunSpec

ON_SCREEN, IN_BACKGROUND = 1000, 100
"""Ranks a second."""


def interval(run: RunSpec, rate: int) -> float:
    return max(1, run.ranks / rate)
