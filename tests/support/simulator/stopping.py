"""A run with more brokers, and which of them are alive."""

from gridlink.client import admin
from tests.simulator.scripting import expect, one_way
from tests.simulator.world import World


def with_brokers(script):
    def begin(world):
        for name in world.names:
            world.start_broker(name)
        expect(lambda: len(admin.status(world.folder).brokers) == len(world.names))
        script(world)

    World(one_way(), seed=0).play(begin)


def alive(world):
    return {name for name, broker in world.brokers.items() if broker.alive}
