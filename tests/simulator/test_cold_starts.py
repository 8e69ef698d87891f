"""A synced shard goes on after a cold start only when both of its holders have answered."""

from dataclasses import replace

import pytest

from gridlink import errors
from gridlink.client import control
from gridlink.config.spec import RunSpec
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scenario import component
from tests.simulator.scripting import AIR, HOME, OCEAN, after, expect, head, one_way, play


@pytest.mark.parametrize("away", [3, 9, 30])
def test_the_only_old_broker_is_silent_while_its_partner_returns_with_an_old_disk(away):
    """After `lost`, this looks like a power cut from which one machine does not return."""

    def story(world):
        after(world, OCEAN, "put", 2)
        partner = world.placements()["b0"].head.name
        old = dict(world.disks[partner].content)
        ocean = after(world, OCEAN, "put", 5)
        faults.pause(world, world.brokers["b0"], away)
        for name in ("b1", "b2"):
            faults.crash_broker(world, name, 0.1)
        world.disks[partner].content = old
        expect(lambda: not ocean.alive, 60)
        assert ocean.finished

    run = RunSpec(components={"ocean": component(1)}, durability="disk", lost=6.0)
    assert not play(replace(one_way(brokers=3), run=run, homes={OCEAN: "b0"}), story).beyond


def test_calls_and_the_status_name_a_machine_that_stays_away_until_it_is_replaced():
    told = {}

    def story(world):
        after(world, OCEAN, "put", 5)
        over = world.trouble("power cut")
        for process in (*world.brokers.values(), *world.ranks.values()):
            process.kill()
        world.referee.amnesia.add(1)
        world.watchers.append(lambda rank, _, text: told.update({rank.key: text}))
        for name in world.names:
            if name != HOME:
                world.start_broker(name)
        for key in world.ranks:
            world.start_rank(key)
        sleep(60)
        for key in (OCEAN, AIR):
            assert f"broker {HOME}" in told[key] and "gridlink broker --name" in told[key]
        assert [b.name for b in control.status(world.folder).brokers if b.awaited] == [HOME]
        world.disks[HOME].become("empty")
        world.start_broker(HOME)
        over()

    play(one_way(run={"durability": "disk", "lost": 4.0}), story)


def test_a_rank_that_lives_on_is_told_in_its_get_that_both_disks_went_back_in_time():
    def story(world):
        after(world, OCEAN, "put", 1)
        holders = [HOME, head(world)]
        old = {name: dict(world.disks[name].content) for name in holders}
        air = after(world, AIR, "put", 4, pause=True)
        ocean = after(world, OCEAN, "put", 5)
        for name in holders:
            faults.crash_broker(world, name, 0.1, "old")
            world.disks[name].content = old[name]
        expect(lambda: not ocean.alive)
        assert ocean.error is errors.DataLost
        air.resume()

    play(one_way(ocean={"source": "air"}, run={"durability": "disk"}), story)
