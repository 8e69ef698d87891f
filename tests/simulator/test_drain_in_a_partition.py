"""A broker is drained while the only two that could take its shards cannot reach each other."""

from dataclasses import replace

from gridlink.client import admin
from tests.simulator import faults
from tests.simulator.scripting import OCEAN, after, one_way, play
from tests.support.simulator.drains import ON_SEEDS, _coordinator


def test_its_shards_do_not_move_to_and_fro_when_one_of_the_two_is_slow():
    def story(world):
        after(world, OCEAN, "put", 2)
        victim = _coordinator(world)
        one, other = (name for name in world.names if name != victim)
        faults.partition(world, [world.machine(one)], [world.machine(other)], 8)
        coordinator = world.brokers[victim].node.candidate.coordinator
        world.clock.later(1, lambda: coordinator._brokers.set_slow(one, "network"))
        admin.drain(world.folder, victim)
        assert max(placement.epoch for placement in world.placements().values()) < 10

    play(replace(one_way(brokers=3, steps=80), homes=ON_SEEDS), story)
