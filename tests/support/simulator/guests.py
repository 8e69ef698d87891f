"""A run with a guest that reads to the end."""

from tests.simulator.scenario import INPUT, component
from tests.simulator.scripting import one_way

GUEST = "guest", 0


def with_a_guest():
    guest = component(1, "ocean", produces=False, delivery="bundled")
    return one_way(guest=guest, steps=40)


def reads_to_the_end(world):
    assert not world.ranks[GUEST].error and 39 in world.referee.made[(*GUEST, INPUT)]
