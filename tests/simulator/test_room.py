"""A run is let in only if its disks have room for all that it may keep, and then always."""

from collections import Counter
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from gridlink import errors
from gridlink.cluster import room_check
from gridlink.config.spec import RunSpec
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scenario import Geometry, Scenario, component
from tests.simulator.scripting import HOME, OCEAN, after, expect, far_holder, one_way
from tests.simulator.world import World
from tests.support.simulator.room import BEHIND, COPY, finishes, hoarding, on_disks

GUEST = "guest", 0


def refuses(world, key):
    expect(lambda: not world.ranks[key].alive, 100)
    assert world.ranks[key].error is errors.ConfigError


def test_memory_is_no_room_for_synced_puts():
    on_disks(COPY // 2, hoarding(), lambda world: refuses(world, OCEAN))


def test_memory_is_room_for_puts_that_are_never_written():
    on_disks(COPY // 2, hoarding(run={}), finishes)


def test_a_run_with_room_for_its_copies_and_a_failover_is_let_in():
    on_disks(2 * COPY, hoarding(), finishes)


def test_the_brokers_of_one_machine_share_a_disk():
    on_disks(2 * COPY, hoarding(one_machine=True), lambda world: refuses(world, OCEAN))


def test_producers_that_each_fit_alone_are_added_up():
    components = {
        "ocean": component(1),
        "air": component(1, "ocean", max_behind=BEHIND, delivery="bundled"),
        "archive": component(1, "air", produces=False, max_behind=80_000),
    }
    run = RunSpec(components=components, durability="disk", memory=1 << 20)
    homes = {(name, 0): HOME for name in components}

    def story(world):
        expect(lambda: any(rank.error is errors.ConfigError for rank in world.ranks.values()))

    on_disks(3 * COPY, Scenario(run, homes, geometry=Geometry(2000)), story)


def test_a_copy_leaves_a_small_disk_for_one_with_room():
    def story(world):
        after(world, OCEAN, "put", 30)
        assert far_holder(world) == "b4"
        finishes(world)

    on_disks(COPY // 2, hoarding(run={"memory": 1 << 20}, steps=40), story, larger=(HOME, "b4"))


@pytest.mark.parametrize("behind", [4, 10 * BEHIND])
def test_a_guest_is_refused_only_if_it_could_fill_a_disk(behind):
    def story(world):
        after(world, OCEAN, "put", 5)
        world.start_rank(GUEST)
        if behind > BEHIND:
            refuses(world, GUEST)
        else:
            after(world, GUEST, "get", 30)
        after(world, OCEAN, "put", 38)

    guest = component(1, "ocean", produces=False, delivery="bundled", max_behind=behind)
    on_disks(COPY, hoarding(4, guest=guest, steps=40), story)


def test_a_guest_that_came_first_does_not_keep_its_producer_out():
    start_rank = World.start_rank

    def story(world):
        world.referee.drops("guest")
        world.foreseen = errors.StepReleased
        world.start_rank(GUEST)
        sleep(3)
        start_rank(world, OCEAN)
        after(world, OCEAN, "put", 38)
        assert world.ranks[GUEST].error is errors.StepReleased

    def all_but_the_ocean(world, key, *rest):
        if key != OCEAN:
            start_rank(world, key, *rest)

    guest = component(1, "ocean", produces=False, delivery="bundled", max_behind=10 * BEHIND)
    with patch.object(World, "start_rank", all_but_the_ocean):
        on_disks(COPY, hoarding(4, guest=guest, steps=40), story)


def test_a_closed_consumer_s_reads_count_until_its_producer_s_next_checkpoint():
    air = {"checkpoint_every": 2, "delivery": "bundled"}
    scenario = one_way(ocean={"checkpoint_every": 400}, air=air, geometry=Geometry(2000))
    scenario.run = replace(scenario.run, durability="disk")
    on_disks(4 * COPY, scenario, lambda world: refuses(world, OCEAN))


def test_a_run_that_was_let_in_before_is_only_warned():
    def story(world):
        with patch.object(room_check, "worst_by_shard", lambda *_: Counter()):
            after(world, OCEAN, "put", 3)
        for name, broker in list(world.brokers.items()):
            if broker.node.candidate and broker.node.candidate.coordinator:
                faults.crash_broker(world, name, 0.5)
        finishes(world)

    with patch.object(room_check.log, "warning") as warning:
        on_disks(COPY // 2, hoarding(steps=40), story)
    assert "could fill a disk" in warning.call_args.args[0]
