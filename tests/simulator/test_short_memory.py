"""A backlog spills before its holders' machines run out of memory, whatever `storage.memory` is."""

from math import inf

import pytest

from tests.simulator.scenario import Geometry
from tests.simulator.scripting import AIR, OCEAN, after, one_way, play

ROOM = 100_000


@pytest.mark.parametrize("limit", [ROOM, inf])
def test_the_holders_stay_within_a_limit_that_the_backlog_exceeds(limit):
    used = []

    def story(world):
        for broker in world.brokers.values():
            broker.memory_limit = limit
            world.watchers.append(lambda *_, b=broker: used.append(b.node._context.memory.used))
        air = after(world, AIR, "get", 2, pause=True)
        after(world, OCEAN, "put", 140)
        air.resume()

    play(one_way(air={"max_behind": 1000}, steps=150, geometry=Geometry(20)), story)
    assert (max(used) < 0.6 * ROOM) if limit == ROOM else (max(used) > 1.5 * ROOM)
