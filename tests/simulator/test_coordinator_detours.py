"""A cut between the coordinator's machine and another, which the other seeds can both reach."""

import pytest

from gridlink import ConfigError
from gridlink.client import admin
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from gridlink.wire.sockets import SILENCE
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import HOME, OCEAN, after, expect, play
from tests.support.simulator.coordinator import LONG, SEEDS, cut, leader, long_run


def members(world):
    return world.brokers[leader(world)].node.candidate.coordinator._brokers


def is_member(world, name):
    return leader(world) and members(world).named(name)


def tunnel(world, name):
    return world.brokers[name].node._coordinator.detour.tunnel


def third(world):
    return "b" + tunnel(world, HOME)._end.other.machine[1:]


def go_round(world, seconds=LONG):
    after(world, OCEAN, "put", 3)
    cut(world, leader(world), HOME, seconds)
    sleep(SILENCE + 3)
    assert is_member(world, HOME).tunnelled


@pytest.mark.parametrize("way", ["both ways", "to the coordinator", "from the coordinator"])
def test_a_rank_starts_again_on_the_machine_that_is_cut_off(way):
    def story(world):
        after(world, OCEAN, "put", 3)
        sides = [leader(world), HOME][:: -1 if way.startswith("to") else 1]
        cut(world, *sides, one_way=way != "both ways")
        sleep(SILENCE + 3)
        assert is_member(world, HOME)
        faults.crash_rank(world, OCEAN, 0.1)

    play(long_run(), story)


def test_two_seeds_that_are_cut_apart_settle_on_one_coordinator():
    def story(world):
        after(world, OCEAN, "put", 3)
        cut(world, leader(world), min(set(SEEDS) - {leader(world)}))
        sleep(SILENCE + 5)
        first = members(world)
        sleep(15)
        assert members(world) is first and len(first.live()) == len(world.names)

    play(long_run(), story)


@pytest.mark.parametrize("links", [1, 2])
def test_a_successor_is_found_across_a_cut_while_the_old_coordinator_lives(links):
    def story(world):
        after(world, OCEAN, "put", 3)
        old = leader(world)
        cut(world, old, HOME) if links == 2 else None
        sleep(SILENCE + 3)
        for name in SEEDS:  # The seed that may carry a tunnel is not to lead.
            if name == (third(world) if links == 2 else min(set(SEEDS) - {old})):
                world.brokers[name].node.candidate._alarm.cancel()
            elif name != old:
                cut(world, heir := name, HOME)
        sleep(SILENCE + 1)
        faults.pause(world, world.brokers[old], 3)
        expect(lambda: leader(world) == heir and is_member(world, HOME), 8)

    play(long_run(), story)


@pytest.mark.parametrize("fault", ["dies", "freezes", "is cut off too"])
def test_the_other_seed_is_tried_if_the_third(fault):
    def story(world):
        go_round(world)
        first = third(world)
        if fault == "dies":
            faults.crash_broker(world, first, 15)
        elif fault == "freezes":
            faults.pause(world, world.brokers[first], 15)
        else:
            cut(world, first, HOME, 15)
        expect(lambda: tunnel(world, HOME) and third(world) != first, 8)
        sleep(1)
        assert is_member(world, HOME)

    play(long_run(), story)


def test_the_direct_way_takes_over_and_no_shard_moves():
    def story(world):
        go_round(world, 15)
        before = world.placements()
        expect(lambda: not tunnel(world, HOME), 15)
        sleep(3)
        assert not is_member(world, HOME).tunnelled and world.placements() == before

    play(long_run(), story)


def test_a_machine_that_falls_silent_behind_a_tunnel_is_missed_and_may_come_back():
    def story(world):
        go_round(world)
        life = members(world).named(HOME).holder.life
        faults.partition(world, ["m3"], ["m0", "m1", "m2", "m4"], 8)
        expect(lambda: not is_member(world, HOME), 3)
        expect(lambda: life in members(world).hung_up, SILENCE + 1)
        assert life not in members(world).dropped_out

    play(long_run(), story)


def test_nobody_digs_towards_a_seed_that_does_not_lead():
    def story(world):
        after(world, OCEAN, "put", 3)
        sent = set()
        world.network.taps.append(lambda _, message: sent.add(type(message)))
        faults.crash_broker(world, min(set(SEEDS) - {leader(world)}), 10)
        sleep(15)
        assert m.WhoReaches in sent and m.TunnelToLeader not in sent

    play(long_run(), story)


def test_the_coordinator_is_not_drained_while_it_alone_joins_the_other_voters():
    """The simulator's store would outlive such a drain, which etcd does not."""
    drained = []

    def story(world):
        after(world, OCEAN, "put", 3)
        boss = leader(world)
        cut(world, *sorted({*SEEDS} - {boss}), SILENCE + 15)
        sleep(SILENCE + 10)
        assert leader(world) == boss
        with pytest.raises(ConfigError, match="cannot reach each other"):
            admin.drain(world.folder, boss, timeout=10)
        sleep(15)
        admin.drain(world.folder, boss, timeout=10)
        drained.append(boss)

    components = {"ocean": component(3), "air": component(3, "ocean", delivery="direct")}
    homes = {("ocean", r): f"b{r}" for r in range(3)} | {("air", r): f"b{r}" for r in range(3)}
    spec = RunSpec(components=components, stalled=70.0)
    play(Scenario(spec, homes, brokers=4, steps=300, pace=0.3), story)
    assert drained
