"""Pairs of links whose next calls are made in C."""

from itertools import count

from tests.harness import wait_until
from tests.support.stories import exchange, pair, table

TOGETHER = table("storage", recover="together")


def planned_pair(**input):
    """Neither model awaits a disk in a usual step."""
    seldom = {"checkpoint_every": 1_000_000}
    return TOGETHER + pair(seldom, seldom, **input)


def until_native(ocean, air, step=exchange):
    """Make steps until both calls of one were native. Gives the times of the later steps."""
    times = count(ocean.next_time("out"), 10)

    def is_native():
        before = ocean._native_calls[0], air._native_calls[1]
        step(ocean, air, next(times))
        return (ocean._native_calls[0], air._native_calls[1]) == (before[0] + 1, before[1] + 1)

    wait_until(is_native, 60)
    return times
