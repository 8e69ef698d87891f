"""`lost` counts from a shard's fault, not from its start a moment before."""

from contextlib import suppress

import pytest

from gridlink import PeerLost, Timeout
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import INPUT
from tests.simulator.scripting import AIR, OCEAN, after, expect, holding, one_way, play
from tests.simulator.world import World


def test_a_shard_that_has_served_between_two_looks_begins_its_wait_anew():
    """The referee refuses an error that comes early."""

    def story(world):
        errors = []
        world.watchers.append(lambda _, call, __: errors.append(call == "PeerLost"))
        with holding(world, m.Ready):
            sleep(1.15)  # The coordinator looks once a second.
        after(world, OCEAN, "put", 0)
        sleep(1.9 - world.clock.now)
        faults.pause(world, world.brokers[world.placements()["b3"].far.name], 9)
        faults.crash_broker(world, "b3", 9)
        sleep(9)
        assert any(errors)

    scenario = one_way(run={"lost": 6.0}, brokers=7, hiccups=0, steps=40, pace=0.1)
    scenario.homes |= {OCEAN: "b3", AIR: "b1"}
    play(scenario, story)


def test_so_does_a_call_whose_new_holders_have_answered_a_moment_before():
    def story(world):
        errors = []
        world.watchers.append(
            lambda rank, call, _: (
                (rank.key, call) == (AIR, "PeerLost") and errors.append(world.clock.now)
            )
        )
        ocean = after(world, OCEAN, "put", 3, pause=True)
        sleep(1)
        session = world.ranks[AIR].link._session
        with holding(world, m.Ready):
            faults.crash_broker(world, world.placements()["b4"].far.name, 0.1)
            sleep(2.5)
        expect(lambda: session.attached)
        fault = world.clock.now
        for holder in world.placements()["b4"].holders:
            faults.pause(world, world.brokers[holder.name], 9)
        sleep(9)
        ocean.resume()
        assert 6 <= errors[0] - fault < 8

    play(one_way(run={"lost": 6.0}, brokers=7, hiccups=0), story)


@pytest.mark.parametrize("pause", [0.01, 0.4, 5])
@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_the_time_between_polls_counts_once_towards_lost(fault, pause):
    def polls(link):
        while True:
            with suppress(Timeout):
                return link.get(INPUT, 1, 0)
            sleep(pause)

    def script(world):
        ocean, air = joined(world, OCEAN), joined(world, AIR)
        result(ocean.put(0)), result(air.get(0))
        polling = air.begin(polls)
        sleep(8)
        for broker in world.brokers.values():
            getattr(broker, fault)()
        began = world.clock.now
        with pytest.raises(PeerLost):
            result(polling)
        assert 6 <= world.clock.now - began < 9 + pause

    World(one_way(run={"lost": 6.0}), 0, model=Puppet).play(script)


def test_polls_fail_as_one_get_does_if_the_brokers_do_not_pass_a_saved_step_on():
    def polls(link):
        while True:
            with suppress(Timeout):
                return link.get(INPUT, 1, 0.5)

    def script(world):
        ocean, air = joined(world, OCEAN), joined(world, AIR)
        result(ocean.put(0)), result(air.get(0))
        with holding(world, m.Bundle), pytest.raises(PeerLost):
            result(ocean.put(1)), result(air.begin(polls))

    World(one_way(air={"delivery": "bundled"}, run={"lost": 6.0}), 0, model=Puppet).play(script)
