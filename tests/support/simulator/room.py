"""Runs on disks that have little room."""

from gridlink import errors
from tests.simulator.media import Disk
from tests.simulator.scenario import Geometry
from tests.simulator.scripting import AIR, OCEAN, one_way
from tests.simulator.world import World

BEHIND = 100
COPY = 23_000_000
"""A little more than one copy of the ocean's shard may take, with a reader so far behind."""


def hoarding(behind=BEHIND, run=None, **settings):
    air = {"max_behind": behind, "delivery": "bundled", "produces": False}
    archive = {"every": 1, "reduce": "instant", "max_behind": 1}
    run = {"durability": "disk"} if run is None else run
    return one_way(air=air, archive=archive, run=run, geometry=Geometry(2000), **settings)


def on_disks(room, scenario, story, larger=()):
    def script(world):
        world.foreseen = errors.ConfigError
        for name in world.names:
            world.disks[name] = Disk(world.random)
            world.disks[name].room = 10 * COPY if name in larger else room
        world.start()
        story(world)

    return World(scenario, seed=0).play(script)


def finishes(world):
    world.finish()
    assert not world.ranks[OCEAN].error and not world.ranks[AIR].error
