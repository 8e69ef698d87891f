"""A backlog spills before its holders' machines run out of memory, whatever `storage.memory` is."""

from math import inf

import pytest

from tests.simulator.clock import sleep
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


def test_so_they_do_if_a_model_takes_memory_and_the_backlog_grows_before_the_next_tick():
    used = []

    def story(world):
        for broker in world.brokers.values():
            broker.memory_limit = 4 * ROOM
            world.watchers.append(lambda *_, b=broker: used.append(b.node._context.memory.used))
        ocean = after(world, OCEAN, "put", 0, pause=True)
        sleep(2.2)
        for broker in world.brokers.values():
            broker.memory_limit = ROOM
        ocean.resume()
        air = after(world, AIR, "get", 2, pause=True)
        after(world, OCEAN, "put", 140)
        air.resume()

    play(one_way(air={"max_behind": 1000}, steps=150, geometry=Geometry(20), pace=0.001), story)
    assert max(used) < 0.6 * ROOM
