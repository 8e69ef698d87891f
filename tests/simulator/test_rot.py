"""Disks that rot unseen."""

import pytest

from tests.simulator import faults
from tests.simulator.clock import Breach, sleep
from tests.simulator.scenario import component
from tests.simulator.scripting import AIR, HOME, OCEAN, after, head, one_way, play, rot_everything


def test_a_sound_copy_in_memory_is_not_dropped_for_one_that_has_rotted_on_disk():
    def story(world):
        air = after(world, AIR, "get", 0, pause=True)
        after(world, OCEAN, "put", 3)
        meter = world.brokers[HOME].node._context.meter
        before = meter.used
        rot_everything(world, HOME)
        after(world, OCEAN, "put", 60)
        sleep(1)
        assert 0 < before < meter.budget / 2 and meter.used < meter.budget
        faults.destroy_broker(world, head(world))
        air.resume()

    air = {"delivery": "bundled", "max_behind": 60}
    world = play(one_way(air=air, run={"durability": "disk", "memory": 4000}, steps=64), story)
    assert not world.beyond


def test_a_registration_with_no_sound_copy_is_data_lost():
    def story(world):
        after(world, OCEAN, "put", 2, pause=True)
        sleep(1)
        holders = [holder.name for holder in world.placements()["b4"].holders]
        for name in holders:
            rot_everything(world, name)
        world.start_rank(("guest", 0))
        sleep(10)

    scenario = one_way(run={"memory": 100}, guest=component(1, "air", produces=False))
    with pytest.raises(Breach, match=r"DataLost: .* schedule are damaged"):
        play(scenario, story)


def test_a_damaged_copy_does_not_displace_a_sound_one_that_is_cut_off():
    def story(world):
        air = after(world, AIR, "get", 0, pause=True)
        after(world, OCEAN, "put", 4)
        sleep(1)
        rot_everything(world, head(world))
        others = [world.machine(name) for name in world.names if name != HOME]
        faults.partition(world, [world.machine(HOME)], others, 15)
        sleep(14)
        assert world.placements()[HOME].awaits == (HOME,)
        sleep(3)
        air.resume()

    assert not play(one_way(air={"delivery": "bundled"}, run={"memory": 100}), story).beyond
