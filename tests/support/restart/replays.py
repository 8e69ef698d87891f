"""Cuts the power, and then replays with other values."""

from tests.support.mishaps import cut_power
from tests.support.stories import values


def cut_the_power(run, damage=lambda: None):
    """Gives the ocean's next life."""
    cut_power(run, [])
    damage()
    return run.up().link("ocean", broker="b1")


def put_other_values(ocean, t):
    ocean.put("out", t, {"x": values(t) + 0.5})
