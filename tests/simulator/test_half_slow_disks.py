"""A disk that slows every call, though no one write is late enough to name it."""

from statistics import median

import pytest

from gridlink.config.spec import RunSpec
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, OCEAN, expect
from tests.simulator.test_sickness import epochs, slow
from tests.simulator.world import World

APART = {OCEAN: "b3", AIR: "b4"}


def play(story, durability, homes=APART, brokers=5):
    """The story is given a function that makes so many steps, and gives the last ten's medians."""

    def timed(call, time):
        began = world.clock.now
        result(call(time))
        return world.clock.now - began

    def script(world):
        def exchange(steps):
            for _ in range(steps):
                puts.append(timed(ocean.put, len(puts)))
                sleep(1.2)
                gets.append(timed(air.get, len(gets)))
            return median(puts[-10:]), median(gets[-10:])

        ocean, air, puts, gets = joined(world, OCEAN), joined(world, AIR), [], []
        expect(world.whole)
        story(world, exchange)

    air = component(1, "ocean", produces=False)
    run = RunSpec(components={"ocean": component(1), "air": air}, durability=durability)
    world = World(Scenario(run, homes, brokers, traces=True), 0, model=Puppet)
    world.play(script)


def set_sync(world, name, seconds):
    broker = world.brokers[name]
    usual = type(broker)._takes  # A job takes that twice: before it is done, and after.
    broker._takes = lambda pool: seconds / 2 if pool == "disk" else usual(broker, pool)


@pytest.mark.parametrize("seconds", [0.35, 0.5, 0.9])
@pytest.mark.parametrize("durability", ["memory", "disk"])
@pytest.mark.parametrize("shard", ["b3", "b4"], ids=["producer", "reader"])
def test_a_far_holder_is_left_for_as_long_as_its_syncs_are_slow(shard, durability, seconds):
    def story(world, exchange):
        set_sync(world, far := world.placements()[shard].far.name, seconds)
        assert max(exchange(25)) < 0.2 and slow(world) == {far: "disk"}
        before = epochs(world)
        assert max(exchange(60)) < 0.2
        assert (slow(world), epochs(world)) == ({far: "disk"}, before)
        set_sync(world, far, 0.005)
        expect(lambda: not slow(world), 130)

    play(story, durability)


@pytest.mark.parametrize("brokers", [3, 4])
def test_the_slow_disk_of_a_broker_that_keeps_only_marks_is_named(brokers):
    """Puts go on waiting for it if no other can keep their marks, which they need to be safe."""

    def story(world, exchange):
        set_sync(world, keeper := world.placements()["b1"].mark_keepers[0].name, 0.5)
        put, _ = exchange(25)
        assert slow(world) == {keeper: "disk"} and (put < 0.2 or brokers == 3)

    play(story, "disk", {OCEAN: "b1", AIR: "b1"}, brokers)


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_nothing_moves_if_the_idle_disks_are_as_slow(durability):
    def story(world, exchange):
        before = epochs(world)
        for name in world.brokers:
            set_sync(world, name, 0.5)
        exchange(40)
        assert (slow(world), epochs(world)) == ({}, before)

    play(story, durability, {OCEAN: "b3", AIR: "b3"}, 9)


def test_nothing_moves_for_a_few_slow_seconds():
    def story(world, exchange):
        before, far = epochs(world), world.placements()["b3"].far.name
        for _ in range(4):
            set_sync(world, far, 0.5), exchange(3)
            set_sync(world, far, 0.005), exchange(5)
        assert (slow(world), epochs(world)) == ({}, before)

    play(story, "disk")
