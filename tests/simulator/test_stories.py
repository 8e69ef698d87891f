"""Whole stories of failure, and those in which the simulator once found a bug."""

from dataclasses import replace

import pytest

from gridlink import errors
from gridlink.config.spec import RunSpec
from gridlink.plan import planner
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scenario import INPUT, component
from tests.simulator.scripting import (
    AIR,
    ARCHIVE,
    HOME,
    OCEAN,
    after,
    expect,
    head,
    holding,
    one_way,
)
from tests.simulator.world import World

CHECKPOINTING = one_way(ocean={"checkpoint_every": 4}, air={"checkpoint_every": 4})
SPILLING = one_way(run={"memory": 100})


def play(scenario, story):
    """The referee checks every call on the way, and `finish` that none is missing."""

    def script(world):
        world.start()
        story(world)
        world.finish()

    return World(scenario, seed=0).play(script)


def test_producer_and_its_broker_die_straight_after_the_acknowledgement():
    def story(world):
        air = after(world, AIR, "get", 2, pause=True)
        ocean = after(world, OCEAN, "put", 6)
        ocean.kill()
        faults.destroy_broker(world, HOME)
        air.resume()
        expect(lambda: all(6 in world.referee.made[*rank, INPUT] for rank in (AIR, ARCHIVE)))
        world.start_rank(OCEAN)

    play(one_way(air={"delivery": "bundled"}), story)


@pytest.mark.parametrize("stop", [faults.down_and_up, faults.power_cut])
def test_a_run_stopped_in_mid_window_resumes_to_the_same_bits(stop):
    def story(world):
        after(world, OCEAN, "put", 9)
        stop(world, 1)

    unbroken = play(CHECKPOINTING, lambda world: None)
    assert play(CHECKPOINTING, story).referee.results == unbroken.referee.results


def test_full_disks_raise_not_saved_and_the_put_can_be_tried_again():
    calls = []

    def story(world):
        after(world, OCEAN, "put", 3)
        world.watchers.append(lambda rank, call, _: calls.append((rank.key, call)))
        for name in world.names:
            faults.fill_disk(world, name, 8)

    play(one_way(run={"durability": "disk", "lost": 4.0}), story)
    assert (OCEAN, "NotSaved") in calls


def test_losing_both_holders_is_an_explicit_error():
    def story(world):
        after(world, OCEAN, "put", 3)
        for name in (head(world), HOME):
            faults.crash_broker(world, name, 1, "empty")

    world = play(one_way(), story)
    assert {rank.error for rank in world.ranks.values()} == {errors.DataLost}


def _rot_everything(world, name):
    disk = world.disks[name]
    disk.content = {file: bytes(len(content)) for file, content in disk.content.items()}


def test_a_holder_whose_disk_has_rotted_is_left_as_the_only_one_by_a_drain():
    def story(world):
        air = after(world, AIR, "get", 0, pause=True)
        after(world, OCEAN, "put", 4)
        sleep(1)
        _rot_everything(world, HOME)
        faults.drain(world, head(world))
        air.resume()

    play(one_way(air={"delivery": "bundled"}, run={"memory": 100}), story)


def test_a_part_filled_mean_rots_on_one_disk():
    def story(world):
        ocean = after(world, OCEAN, "put", 4, pause=True)
        sleep(1)
        _rot_everything(world, HOME)
        world.disks[HOME].slowness = 60
        ocean.resume()

    play(SPILLING, story)


def test_a_guest_reaches_its_holders_before_its_record_does():
    def story(world):
        after(world, OCEAN, "put", 2)
        late = world.placements()["b2"].head.name
        with holding(world, m.Update, lambda end, _: end.other.process.name == late):
            world.start_rank(("guest", 0))
            sleep(0.3)

    scenario = one_way(guest=component(1, "air", produces=False), steps=30)
    scenario.homes["guest", 0] = "b2"
    assert play(scenario, story).referee.made["guest", 0, INPUT]


def test_a_put_does_not_wait_for_ever_for_a_consumer_whose_plan_failed(monkeypatch):
    def refuse(*_):
        raise errors.ConfigError("the map file is for another grid")

    def script(world):
        world.foreseen = errors.ConfigError
        world.start()
        expect(lambda: world.ranks[OCEAN].error)

    monkeypatch.setattr(planner, "build", refuse)
    assert World(one_way(), seed=0).play(script).ranks[OCEAN].error is errors.ConfigError


def test_shards_come_to_rest_whichever_brokers_they_began_on():
    def story(world):
        for name in world.names:
            faults.crash_broker(world, name, 1)
            sleep(2)
        before = world.placements()
        sleep(3)
        assert world.placements() == before

    run = RunSpec(components={"ocean": component(4)})
    homes = {("ocean", rank): f"b{rank}" for rank in range(4)}
    play(replace(one_way(), run=run, homes=homes, brokers=4), story)
