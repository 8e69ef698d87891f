"""A disk that slows every call, though no one write is late enough to name it."""

import pytest

from tests.simulator.scripting import AIR, OCEAN, expect
from tests.support.simulator.slow_machines import epochs, slow
from tests.support.simulator.slow_syncs import play, set_sync


@pytest.mark.parametrize("seconds", [0.35, 0.5, 0.9])
@pytest.mark.parametrize(
    ("shard", "durability"),
    [("b3", "disk"), ("b4", "disk"), ("b4", "memory")],
    ids=["producer-disk", "reader-disk", "reader-memory"],
)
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


@pytest.mark.parametrize("seconds", [0.35, 0.5, 0.9])
def test_a_put_in_memory_waits_for_no_slow_disk_at_any_step(seconds):
    def story(world, exchange):
        for holder in world.placements()["b3"].holders:
            set_sync(world, holder.name, seconds)
        assert all(exchange(5)[0] < 0.2 for _ in range(17))

    play(story, "memory")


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
