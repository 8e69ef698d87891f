"""A command sends its request several times, and all the copies must get one answer."""

from dataclasses import replace

import pytest

from gridlink import errors
from gridlink.client import admin
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scripting import (
    OCEAN,
    after,
    expect,
    holding,
    one_way,
    play,
)
from tests.support.simulator.drains import ON_SEEDS, _coordinator


@pytest.mark.parametrize("new_coordinator", [False, True])
def test_a_late_copy_of_a_refused_drain_is_refused_too(new_coordinator):
    def story(world):
        after(world, OCEAN, "put", 2)
        leader = _coordinator(world)
        victim, other = (name for name in world.names if name != leader)
        faults.crash_broker(world, other, 3)
        sleep(0.1)
        down = world.machine(other)
        with holding(world, m.Drain, lambda end, _: not late and end.other.machine != down) as late:
            with pytest.raises(errors.ConfigError, match="fewer than two"):
                admin.drain(world.folder, victim)
            sleep(4)
            if new_coordinator:
                faults.pause(world, world.brokers[leader], 3)
            sleep(4)
            assert (_coordinator(world) != leader) == new_coordinator
        sleep(2)
        assert world.brokers[victim].alive

    play(replace(one_way(brokers=3, steps=80), homes=ON_SEEDS), story)


def test_a_repeat_of_an_accepted_drain_is_not_refused():
    def story(world):
        after(world, OCEAN, "put", 2)
        victim, other = (name for name in world.names[:3] if name != _coordinator(world))
        for name in world.names:
            faults.slow_disk(world, name, 5)
        world.clock.later(0.2, lambda: faults.crash_broker(world, other, 5))
        admin.drain(world.folder, victim)
        expect(lambda: not world.brokers[victim].alive)

    play(replace(one_way(run={"durability": "disk"}), homes=ON_SEEDS), story)


@pytest.mark.parametrize("heard", [False, True])
def test_a_drained_broker_stays_if_it_is_needed_before_it_has_left(heard):
    """Another is destroyed just before, or just after, it is told to exit."""

    def story(world):
        after(world, OCEAN, "put", 2)
        victim, other = (name for name in world.names if name != _coordinator(world))
        with holding(world, m.Shutdown, lambda *_: not heard):
            admin.drain(world.folder, victim)
            faults.destroy_broker(world, other)
            sleep(0.1)
        sleep(1)
        assert world.brokers[victim].alive

    play(replace(one_way(brokers=3, steps=40), homes=ON_SEEDS), story)


def test_a_new_coordinator_refuses_no_drain_for_want_of_brokers_that_are_on_their_way():
    def story(world):
        after(world, OCEAN, "put", 2)
        first, second = _coordinator(world), world.names[-1]

        def slow_to_enlist(end, message):
            if isinstance(message, m.RegisterBroker) and message.card.name not in (
                second,
                leader(end),
            ):
                faults.delay(world, end, 1)

        def leader(end):
            return next(name for name, b in world.brokers.items() if b is end.other.process)

        world.network.taps.append(slow_to_enlist)
        admin.drain(world.folder, first)
        expect(lambda: not world.brokers[first].alive)
        admin.drain(world.folder, second)
        expect(lambda: not world.brokers[second].alive)

    play(replace(one_way(brokers=5, steps=80), homes=ON_SEEDS), story)


@pytest.mark.parametrize("brokers", [3, 4])
def test_a_start_from_one_disk_does_not_wait_for_the_mark_of_a_drained_broker(brokers):
    def story(world):
        after(world, OCEAN, "put", 2)
        drained = world.placements()["b0"].mark_keepers[-1].name
        admin.drain(world.folder, drained)
        after(world, OCEAN, "put", 12)
        bad_disk = world.placements()["b0"].far.name, "empty"
        began = world.clock.now
        faults.power_cut(world, 1, bad_disk=bad_disk, missing=drained)
        expect(lambda: world.placements()["b0"].complete_in == 2, 40)
        assert world.clock.now - began < 15

    scenario = one_way(
        brokers=brokers, steps=30, pace=0.3, run={"durability": "disk", "lost": 60.0}
    )
    play(replace(scenario, homes=dict.fromkeys(ON_SEEDS, "b0")), story)
