"""Machines that are slow but alive, runs that are suspended, and ranks that are slow to restart."""

from itertools import cycle

import pytest
from msgspec.structs import replace

from gridlink.client import admin
from gridlink.cluster.slow_machines import SlowMachines
from gridlink.wire import messages as m
from tests.simulator import faults, sickness
from tests.simulator.clock import sleep
from tests.simulator.scripting import HOME, OCEAN, after, expect, far_holder, one_way, play
from tests.support.simulator.listening import listen
from tests.support.simulator.slow_machines import epochs, slow


def long_run(**run):
    return one_way(steps=200, pace=0.3, hiccups=0, run=run)


def test_a_healthy_run_tests_nobody():
    def story(world):
        after(world, OCEAN, "put", 5)
        heard = listen(world, m.Lagging | m.TestSpeed | m.DiskLagging)
        sleep(40)
        assert not heard

    play(long_run(), story)


def test_a_slow_far_holder_is_left_and_is_trusted_again_once_it_has_recovered():
    def story(world):
        after(world, OCEAN, "put", 5)
        far = far_holder(world)
        sickness.slow_links(world, [world.machine(far)], 25, rate=5e5)
        expect(lambda: far_holder(world) != far, 3)
        sleep(2)
        before = epochs(world)
        sleep(19)
        assert (slow(world), epochs(world)) == ({far: "network"}, before)
        sleep(15)
        assert not slow(world)

    play(long_run(), story)


@pytest.mark.parametrize("speeds", [(0, 1e12), (1e12,)], ids=["fails at times", "never fails"])
def test_a_starved_far_holder_is_named_if_it_keeps_failing_between_passes(speeds, monkeypatch):
    def story(world):
        after(world, OCEAN, "put", 5)
        far, moved, tested = far_holder(world), cycle(speeds), SlowMachines._tested

        def starved(judge, broker, reply):
            if broker.holder.name == far:
                reply = m.TestSpeedReply(reply.number, int(next(moved)), 0.2, True)
            tested(judge, broker, reply)

        monkeypatch.setattr(SlowMachines, "_tested", starved)
        sickness.slow_links(world, [world.machine(far)], 12, rate=5e5)
        sleep(11)
        assert slow(world) == ({far: "processor"} if 0 in speeds else {})

    play(long_run(), story)


def test_a_slow_near_holder_is_named_and_its_far_one_is_not_blamed():
    def story(world):
        after(world, OCEAN, "put", 5)
        before = epochs(world)[HOME]
        sickness.slow_links(world, [world.machine(HOME)], 10, rate=5e5)
        sleep(8)
        assert (slow(world), epochs(world)[HOME]) == ({HOME: "network"}, before)

    play(long_run(), story)


def test_when_all_are_slow_nothing_moves_and_the_tests_die_down():
    def story(world):
        after(world, OCEAN, "put", 5)
        before = epochs(world)
        sickness.slow_links(world, list(map(world.machine, world.names)), 60, rate=5e5)
        sleep(30)
        tests = listen(world, m.TestSpeed)
        sleep(29)
        assert (slow(world), epochs(world)) == ({}, before)
        assert len({test.number for test in tests}) <= 4

    play(long_run(), story)


def test_a_suspended_run_goes_on():
    def story(world):
        rank = after(world, OCEAN, "put", 5, pause=True)
        sleep(3)
        sickness.suspend(world, 100)
        sleep(3)
        rank.resume()

    assert not any(rank.error for rank in play(one_way(), story).rank_lives)


def test_a_rank_that_is_being_restarted_is_not_lost():
    def story(world):
        after(world, OCEAN, "put", 5)
        sickness.relaunch(world, OCEAN, 30)

    assert not any(rank.error for rank in play(one_way(run={"lost": 10.0}), story).rank_lives)


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
@pytest.mark.parametrize("home", [HOME, "b4"], ids=["producer", "consumer"])
def test_ranks_that_restart_on_a_new_machine_reuse_their_plans(delivery, home):
    def story(world):
        planning = listen(world, m.QueryCells | m.StoreSchedule)
        after(world, OCEAN, "put", 8)
        assert planning
        planning.clear()
        faults.crash_machine(world, home, 5, disk="empty")
        after(world, OCEAN, "put", 30)
        assert not planning

    play(one_way(air={"delivery": delivery}, steps=32), story)


@pytest.mark.parametrize("seed", range(12))
def test_random_sickness(seed):
    sickness.simulate(seed)


def overload(world, seconds, rate=5e5):
    """Whichever machine holds the ocean's far copy is slow for as long as it does."""
    over = world.trouble("an overloading shard")
    for _ in range(int(seconds / 0.2)):
        world.network.rates[machine := world.machine(far_holder(world))] = rate
        sleep(0.2)
        del world.network.rates[machine]
    over()


def busy(world):
    return [broker.name for broker in admin.status(world.folder).brokers if broker.is_busy]


def test_a_shard_that_slows_each_of_its_holders_is_not_chased_round_the_cluster():
    def story(world):
        after(world, OCEAN, "put", 5)
        overload(world, 40)
        before = epochs(world)
        overload(world, 80)
        assert epochs(world) == before
        assert (busy(world), slow(world)) == ([HOME], {})
        far = far_holder(world)
        sickness.slow_links(world, [world.machine(far)], 30, rate=3e4)
        expect(lambda: far_holder(world) != far, 25)

    play(one_way(steps=500, pace=0.3, hiccups=0, brokers=12), story)


def test_a_shard_that_slows_its_second_holder_too_has_moved_only_once():
    def story(world):
        after(world, OCEAN, "put", 5)
        before = epochs(world)[HOME]
        overload(world, 40)
        assert (epochs(world)[HOME] - before, busy(world)) == (1, [HOME])

    play(one_way(steps=200, pace=0.3, hiccups=0, brokers=12), story)


def guests_of(world, name):
    return [s for s, p in world.placements().items() if name != s and name == p.far.name]


def with_a_shard_on_each_broker(brokers=5):
    scenario = one_way(steps=120, pace=1, hiccups=0, brokers=brokers, as_if_large=True)
    ocean = replace(scenario.run.components["ocean"], ranks=brokers)
    scenario.run = replace(scenario.run, components=scenario.run.components | {"ocean": ocean})
    scenario.homes |= {("ocean", k): f"b{k}" for k in range(brokers)}
    return scenario


@pytest.mark.parametrize("trouble", ["slow", "silent"])
def test_no_copy_returns_to_a_holder_until_it_has_been_well_for_a_minute(trouble):
    def story(world):
        after(world, OCEAN, "put", 5)
        far = next(each for each in world.brokers if each > "b2" and guests_of(world, each))
        if trouble == "slow":
            sickness.slow_links(world, [world.machine(far)], 10, rate=5e5)
            expect(lambda: slow(world), 10)
            expect(lambda: not slow(world), 25)
        else:
            faults.suspect(world, far)
        sleep(50)
        assert not guests_of(world, far)
        expect(lambda: guests_of(world, far), 25)

    play(with_a_shard_on_each_broker(), story)
