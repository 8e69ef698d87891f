"""A loop of short gets meets the errors of one long get, and each wait has its own cause."""

import pytest
from msgspec.structs import replace

from gridlink import Deadlock, PeerLost, PeerStalled, Timeout
from gridlink.client import admin
from gridlink.config.spec import RunSpec
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import INPUT, OUTPUT, Scenario, component
from tests.simulator.scripting import AIR, HOME, OCEAN, expect, far_holder
from tests.simulator.world import World
from tests.support.simulator.polls import LOST, STALLED, play, polls, two_way


def reader_of_many(count):
    air, land = component(1, "ocean", produces=False), component(1, "archive").inputs[INPUT]
    return replace(air, inputs=air.inputs | {f"land{k}": land for k in range(1, count)})


@pytest.mark.parametrize(("count", "pause"), [(2, 2), (3, 0), (8, 0), (12, 0)])
def test_polls_of_several_inputs_find_a_dead_producer(count, pause):
    def script(world, ocean, land, air):
        polling = air.begin(polls(list(air.link.couplings), 0, pause))
        sleep(5)
        ocean.kill()
        expect(polling.done, LOST + 1 + 2 * count * (0.11 + pause))
        assert isinstance(error := polling.exception(), PeerLost) and error.component == "ocean"

    play(script, ocean=component(1), archive=component(1), air=reader_of_many(count))


@pytest.mark.parametrize("timeouts", [(1, None), (1, 1), (1.5, 1.5), (2, 2)])
def test_polls_of_a_second_or_more_meet_a_deadlock(timeouts):
    def script(world, ocean, air):
        first = ocean.begin(polls([INPUT], timeouts[0]))
        sleep(timeouts[0] / 2)
        second = air.begin(polls([INPUT], timeouts[1]))
        expect(lambda: first.done() and second.done(), 6)
        assert type(first.exception()) is type(second.exception()) is Deadlock

    play(script, **two_way())


@pytest.mark.parametrize(("timeout", "pause", "other"), [(0, 0, 0), (0.5, 0, None), (0, 3, 0.9)])
def test_briefer_polls_in_a_cycle_end_after_stalled(timeout, pause, other):
    def script(world, ocean, air):
        calls = ocean.begin(polls([INPUT], timeout, pause)), air.begin(polls([INPUT], other))
        sleep(STALLED)
        assert not any(call.done() for call in calls)
        with pytest.raises(PeerStalled, match="deadlock: air rank 0"):
            result(calls[1])

    play(script, **two_way())


def test_a_rank_that_puts_between_its_polls_is_in_no_cycle():
    def script(world, ocean, air):
        get = air.begin(lambda link: link.get(INPUT, 12))
        for time in range(13):
            for _ in range(8):
                with pytest.raises(Timeout):
                    result(ocean.begin(lambda link: link.get(INPUT, 0, 0.5)))
            result(ocean.put(time))
        assert result(get).time == 12

    play(script, ocean=component(1, "air"), air=component(1, "ocean", every=12, reduce="mean"))


def test_an_error_names_the_step_that_its_own_call_needs():
    def script(world, ocean, air, archive):
        gets = air.get(0), archive.get(0)
        expect(lambda: all(get.done() for get in gets), STALLED + 5)
        assert 'has not put "deep"' in str(gets[0].exception())
        assert f'has not put "{OUTPUT}"' in str(gets[1].exception())

    ocean, archive = component(1), component(1, "ocean", produces=False)
    ocean = replace(ocean, outputs=ocean.outputs | {"deep": ocean.outputs[OUTPUT]})
    air = replace(archive, inputs={INPUT: replace(archive.inputs[INPUT], output="deep")})
    play(script, ocean=ocean, air=air, archive=archive)


def test_a_failover_keeps_the_held_put_of_a_rank_that_has_detached():
    def script(world, ocean, air):
        other = joined(world, ("ocean", 1))
        result(air.put(0)), result(ocean.get(0)), result(other.get(0))
        result(ocean.begin(lambda link: link.detach()))
        puts = ocean.put(*range(8)), other.put(*range(8))
        sleep(2)
        faults.destroy_broker(world, far_holder(world))
        sleep(3)
        gets = air.get(*range(8))
        assert [len(result(each)) for each in (*puts, gets)] == [8, 8, 8]

    homes = {OCEAN: HOME, ("ocean", 1): HOME, AIR: "b4"}
    run = RunSpec(components=two_way() | {"ocean": component(2, "air")}, lost=LOST)
    World(Scenario(run, homes, brokers=5, steps=14), 0, model=Puppet).play(
        lambda world: script(world, joined(world, OCEAN), joined(world, AIR))
    )


@pytest.mark.parametrize(("lives_on", "blamed"), [(0.5, "archive"), (3, "ocean")])
def test_a_death_is_put_down_to_a_failed_call_only_if_it_follows_at_once(lives_on, blamed):
    def script(world, feed, ocean, air):
        feed.kill()
        with pytest.raises(PeerLost):
            result(ocean.get(0))
        get = air.get(0)
        sleep(lives_on)
        ocean.kill()
        sleep(LOST / 2)
        assert get.done() == (blamed == "archive")
        expect(get.done)
        assert get.exception().component == blamed

    play(script, archive=component(1), ocean=component(1, "archive"), air=component(1, "ocean"))


def test_a_wait_behind_full_disks_names_one():
    def script(world, ocean, air):
        result(ocean.put(0)), result(air.get(0))
        for disk in world.disks.values():
            disk.full = True
        ocean.begin(lambda link: link.checkpoint(1))
        air.get(1)
        for _ in range(3):
            sleep(1.5)
            assert "No space left" in admin.status(world.folder).causes[0].text

    play(script, ocean=component(1, checkpoint_every=1), air=component(1, "ocean"))
