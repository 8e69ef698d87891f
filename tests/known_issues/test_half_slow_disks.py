"""A disk that slows every call, but is not late enough to be named or done without."""

from statistics import median

import pytest

from gridlink.config.spec import RunSpec
from tests.known_issues.verdict import open_bug, promised
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, OCEAN, expect
from tests.simulator.test_sickness import slow
from tests.simulator.world import World


def exchange(durability, homes, brokers, victim, seconds):
    """For two minutes. Gives the medians of the last ten calls, and who status says is slow."""

    def timed(call, time):
        began = world.clock.now
        result(call(time))
        return world.clock.now - began

    def script(world):
        ocean, air = joined(world, OCEAN), joined(world, AIR)
        expect(world.whole)
        broker = world.brokers[victim(world.placements())]
        usual = broker._takes  # A job takes that twice: before it is done, and after.
        broker._takes = lambda pool: seconds / 2 if pool == "disk" else usual(pool)
        for time in range(100):
            puts.append(timed(ocean.put, time))
            sleep(1.2)
            gets.append(timed(air.get, time))
        named.update(slow(world))

    puts, gets, named = [], [], {}
    air = component(1, "ocean", produces=False)
    run = RunSpec(components={"ocean": component(1), "air": air}, durability=durability)
    world = World(Scenario(run, homes, brokers, traces=True), 0, model=Puppet)
    world.play(script)
    return median(puts[-10:]), median(gets[-10:]), named


@pytest.mark.parametrize("seconds", [0.005, pytest.param(0.5, marks=open_bug("reads31/01"))])
def test_the_disk_of_a_broker_that_holds_nothing_does_not_slow_puts_for_good(seconds):
    def third(placements):
        (name,) = {"b0", "b1", "b2"} - {holder.name for holder in placements["b1"].holders}
        return name

    put, _, named = exchange("disk", {OCEAN: "b1", AIR: "b1"}, 3, third, seconds)
    promised(put < 0.4, f"a put still takes {put:.2f} s, and status names {named}")


@pytest.mark.parametrize("seconds", [0.005, pytest.param(0.5, marks=open_bug("reads31/06"))])
def test_the_disk_of_a_readers_far_holder_does_not_slow_gets_for_good(seconds):
    def far(placements):
        return placements["b4"].far.name

    _, get, named = exchange("memory", {OCEAN: "b3", AIR: "b4"}, 5, far, seconds)
    promised(get < 0.4, f"a get still takes {get:.2f} s, and status names {named}")
