"""Two models that poll each other."""

from contextlib import suppress
from itertools import cycle

from gridlink import Timeout
from gridlink.config.spec import RunSpec
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, ARCHIVE, HOME, OCEAN
from tests.simulator.world import World

LOST, STALLED = 6.0, 30.0


def play(script, **components):
    homes = {OCEAN: HOME, AIR: "b4", ARCHIVE: "b2"}
    run = RunSpec(components=components, lost=LOST, stalled=STALLED)
    World(Scenario(run, homes, brokers=5, steps=14), 0, model=Puppet).play(
        lambda world: script(world, *(joined(world, (name, 0)) for name in components))
    )


def polls(names, timeout, pause=0):
    def loop(link):
        for name in cycle(names):
            with suppress(Timeout):
                return link.get(name, 0, timeout)
            sleep(pause)

    return loop


def two_way():
    return {"ocean": component(1, "air"), "air": component(1, "ocean")}
