"""A cut between two live machines, which the others can both reach."""

import pytest

from gridlink.wire import messages as m
from gridlink.wire.sockets import SILENCE
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scripting import AIR, ARCHIVE, OCEAN, after, expect, far_holder, one_way, play
from tests.simulator.world import STORE

LONG = 1000


def _apart(**settings):
    """No seed holds a shard, so that no cut is from the coordinator, which would move one."""
    scenario = one_way(brokers=9, **settings)
    scenario.homes[ARCHIVE] = "b4"
    return scenario


def _pipes(world):
    return [broker for broker in world.brokers.values() if broker.alive and broker.node._pipes]


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
@pytest.mark.parametrize("way", ["both ways", "to the consumer", "from the consumer"])
def test_a_run_goes_on_through_a_cut_between_a_producer_and_its_consumer(delivery, way):
    def story(world):
        after(world, AIR, "get", 3)
        began, sides = world.clock.now, [["m3"], ["m4"]][:: -1 if way.startswith("from") else 1]
        faults.partition(world, *sides, LONG, one_way=way != "both ways")
        after(world, AIR, "get", 13)
        assert world.clock.now - began < SILENCE + 5

    scenario = _apart(air={"delivery": delivery})
    assert play(scenario, story).referee.results == play(scenario, lambda _: None).referee.results


def test_cursors_go_round_a_cut_between_a_consumer_and_its_producer_s_far_holder():
    def story(world):
        after(world, AIR, "get", 3)
        faults.partition(world, [world.machine(far_holder(world))], ["m4"], LONG)
        after(world, AIR, "get", 13)

    play(_apart(), story)


def test_the_first_plan_is_made_across_a_cut():
    def story(world):
        faults.partition(world, ["m3"], ["m4"], LONG)
        after(world, AIR, "get", 13)

    play(_apart(), story)


@pytest.mark.parametrize("fault", ["dies", "freezes", "is cut off too"])
def test_another_way_is_found_if_the_third_broker(fault):
    def story(world):
        after(world, AIR, "get", 3)
        faults.partition(world, ["m3"], ["m4"], LONG)
        after(world, AIR, "get", 10)
        (third,) = _pipes(world)
        if fault == "dies":
            faults.destroy_broker(world, third.name)
        elif fault == "freezes":
            faults.pause(world, third, 20)
        else:
            faults.partition(world, ["m3"], [third.machine], LONG)
        after(world, AIR, "get", 29)
        sleep(20)

    play(_apart(air={"delivery": "bundled"}, steps=30), story)


def test_a_tunnel_is_given_up_once_the_cut_has_healed():
    def story(world):
        after(world, AIR, "get", 3)
        faults.partition(world, ["m3"], ["m4"], 10)
        expect(lambda: _pipes(world))
        expect(lambda: not _pipes(world), 10)
        bundle = faults.on_message(
            world, lambda _, sent: isinstance(sent, m.Bundle) and sent.coupling == "air.in"
        )
        assert (bundle.machine, bundle.other.machine) == ("m3", "m4")

    play(_apart(air={"delivery": "bundled"}, steps=150), story)


def test_a_shard_s_only_holder_is_used_as_soon_as_it_hears_again():
    """While it was deaf, it has quarrelled with every broker that could be its partner."""

    def story(world):
        after(world, OCEAN, "put", 2)
        deaf = world.placements()["b1"].far.name
        others = [world.machine(name) for name in world.names if name != deaf]
        faults.crash_broker(world, "b1", 0.6)
        faults.partition(world, [*others, STORE], [world.machine(deaf)], 7, one_way=True)
        sleep(7)
        assert world.placements()["b1"].awaits == (deaf,)
        expect(world.whole, 3)

    scenario = one_way(brokers=3)
    scenario.homes = dict.fromkeys(scenario.homes, "b2") | {OCEAN: "b1"}
    play(scenario, story)
