"""Of three brokers, the one that holds no step keeps the marks of every synced put."""

from tests.simulator.scripting import AIR, OCEAN
from tests.support.simulator.slow_syncs import play, set_sync
from tests.support.verdict import open_bug, promised


@open_bug("reads31/01")
def test_the_disk_of_a_broker_that_holds_nothing_does_not_slow_puts_for_good():
    puts = []

    def story(world, exchange):
        set_sync(world, world.placements()["b1"].mark_keepers[0].name, 0.5)
        puts.append(exchange(25)[0])

    play(story, "disk", {OCEAN: "b1", AIR: "b1"}, 3)
    promised(puts[0] < 0.4, f"a put still takes {puts[0]:.2f} s")
