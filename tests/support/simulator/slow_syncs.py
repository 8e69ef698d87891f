"""A run in which some of a disk's syncs are slow."""

from statistics import median

from msgspec.structs import replace

from gridlink.config.spec import RunSpec
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, OCEAN, expect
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

    air = replace(component(1, "ocean", produces=False), lost_reads="fail")
    run = RunSpec(components={"ocean": component(1), "air": air}, durability=durability)
    world = World(Scenario(run, homes, brokers, traces=True), 0, model=Puppet)
    world.play(script)


def set_sync(world, name, seconds):
    broker = world.brokers[name]
    usual = type(broker)._takes  # A job takes that twice: before it is done, and after.
    broker._takes = lambda pool: seconds / 2 if pool == "disk" else usual(broker, pool)
