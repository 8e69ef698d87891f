"""A spare ends the life whose name it takes, so that life must not have a shard's last copy."""

from dataclasses import replace

import pytest

from gridlink.wire.sockets import SILENCE
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scripting import (
    AIR,
    ARCHIVE,
    HOME,
    OCEAN,
    after,
    expect,
    one_way,
    play,
)
from tests.simulator.world import World
from tests.support.simulator.coordinator import SEEDS, leader
from tests.support.simulator.spares import (
    _machines_have_shares,  # noqa: F401
    off_the_seeds,
    offer,
    stand_by,
)


def test_two_spares_do_not_replace_both_holders_of_a_shard_that_are_only_silent():
    def story(world):
        air, holders = off_the_seeds(world)
        for name in holders:
            faults.pause(world, world.brokers[name], 25)
        assert stand_by(world, 2, 20) == []
        air.resume()

    assert not play(one_way(air={"delivery": "bundled"}, brokers=7), story).beyond


def test_one_lost_machine_gets_its_spare_in_the_usual_time():
    def story(world):
        after(world, OCEAN, "put", 2)
        faults.destroy_broker(world, HOME)
        assert stand_by(world, 1, world.scenario.run.lost / 10 + 2) == [HOME]

    assert not play(one_way(), story).beyond


def test_the_last_machine_gets_a_spare_to_copy_to():
    def story(world):
        after(world, OCEAN, "put", 2)
        coordinator = next(b for b in world.brokers.values() if b.node.candidate.coordinator)
        (lost,) = {*world.names} - {coordinator.card.name}
        faults.destroy_broker(world, lost)
        assert stand_by(world, 1, 10) == [lost]

    homes = {OCEAN: "b0", AIR: "b1", ARCHIVE: "b1"}
    assert not play(replace(one_way(brokers=2), homes=homes), story).beyond


@pytest.mark.parametrize("back_for", [2, 20])
def test_a_machine_that_came_back_before_its_spare_can_be_replaced_again(back_for):
    def story(world):
        after(world, OCEAN, "put", 2)
        faults.pause(world, world.brokers[HOME], 10)
        expect(lambda: offer(world, 7), 10)
        expect(lambda: world.brokers[HOME].running)
        sleep(back_for)
        faults.destroy_broker(world, HOME)
        assert stand_by(world, 1, 10) == [HOME]

    assert not play(one_way(), story).beyond


def test_a_broker_that_wakes_while_its_spare_starts_is_given_no_copies():
    def story(world):
        after(world, OCEAN, "put", 2)
        faults.pause(world, world.brokers[HOME], 12)
        expect(lambda: offer(world, 1), 11)
        sleep(12)
        assert all(h.name != HOME for p in world.placements().values() for h in p.holders)
        expect(lambda: world.placements()[HOME].near.name == HOME)  # The spare has not come.

    play(one_way(), story)


@pytest.mark.parametrize(
    ("is_dead", "lost", "seed"),
    [(False, 300.0, 0), *((False, 30.0, seed) for seed in range(16)), (True, 300.0, 0)],
)
def test_a_machine_that_only_the_coordinator_misses_has_time_to_dig_its_tunnel(is_dead, lost, seed):
    def story(world):
        after(world, OCEAN, "put", 3)
        boss = leader(world)
        pairs = ({h.name for h in each.holders} for each in world.placements().values())
        (name,) = next(pair - {boss} for pair in pairs if boss in pair and pair - {*SEEDS})
        others = [world.machine(each) for each in (boss, *world.names) if each != name]
        faults.partition(world, [world.machine(name)], others[: None if is_dead else 1], 12)
        assert stand_by(world, 1, SILENCE + 5) == [name] * is_dead

    def script(world):
        world.start()
        story(world)
        world.finish()

    World(one_way(steps=150, pace=0.3, run={"lost": lost, "stalled": 600.0}), seed).play(script)
