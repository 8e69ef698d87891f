"""A rank cannot reach one of its holders, though the brokers reach each other."""

from dataclasses import replace

import pytest

from tests.simulator import faults, sickness
from tests.simulator.clock import sleep
from tests.simulator.scripting import AIR, HOME, OCEAN, after, expect, one_way, play
from tests.support.simulator.drains import ON_SEEDS


def tunnels(world):
    return sum(len(b.node._pipes) for b in world.brokers.values() if b.alive)


@pytest.mark.parametrize("key", [OCEAN, AIR], ids=["producer", "consumer"])
def test_it_goes_by_a_tunnel_until_the_way_to_far_is_open_again(key):
    def story(world):
        after(world, key, "put", 5)
        shard = world.scenario.homes[key]
        before = world.placements()[shard]
        sickness.block_rank(world, key, world.machine(before.far.name), 25)
        after(world, key, "put", 15)
        assert tunnels(world) and world.placements()[shard].epoch == before.epoch
        expect(lambda: not tunnels(world), 30)
        assert world.ranks[key].alive

    play(one_way(steps=150, pace=0.3), story)


def test_a_rank_that_can_reach_no_other_machine_goes_through_near():
    def story(world):
        after(world, OCEAN, "put", 5)
        for name in sorted(set(world.names) - {HOME}):
            sickness.block_rank(world, OCEAN, world.machine(name), 40)
        sleep(10)
        after(world, OCEAN, "put", 12)

    play(one_way(), story)


@pytest.mark.parametrize("pid", range(100, 104))
def test_it_finds_the_one_seed_that_is_no_holder_whatever_its_pid(pid):
    """Its folder lists only its own broker, from which far takes no new connection."""

    def story(world):
        after(world, OCEAN, "put", 5).pid = pid
        folder, manifest = world.folder, world.folder.manifest()
        manifest.seeds[:], manifest.local[:] = folder.seeds(manifest), []
        folder.brokers = lambda: ["b0"]
        world.brokers["b0"].node._context.tunnels.pipe = lambda peer, _: peer.close()
        sickness.block_rank(world, OCEAN, world.machine(world.placements()["b0"].far.name), 40)
        after(world, OCEAN, "put", 12)

    play(replace(one_way(brokers=3), homes=ON_SEEDS), story)


def test_a_rank_that_starts_again_joins_by_a_tunnel():
    def story(world):
        after(world, OCEAN, "put", 5)
        sickness.block_rank(world, OCEAN, world.machine(world.placements()[HOME].far.name), 30)
        faults.crash_rank(world, OCEAN, 0.1)
        after(world, OCEAN, "put", 12)

    play(one_way(), story)


def test_it_goes_by_a_tunnel_to_a_near_holder_on_another_machine():
    def story(world):
        after(world, OCEAN, "put", 2)
        faults.destroy_broker(world, HOME)
        sleep(1)
        sickness.block_rank(world, OCEAN, world.machine(world.placements()[HOME].near.name), 30)
        after(world, OCEAN, "put", 35)

    play(one_way(steps=40), story)
