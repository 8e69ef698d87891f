"""A reader dies in a get whose step has not even been put, so that get cannot have returned."""

import pytest

from gridlink import UsageError
from gridlink.config.spec import RunSpec
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, OCEAN
from tests.simulator.world import World


@pytest.mark.parametrize("durability", ["memory", "disk"])
@pytest.mark.parametrize("waits", [False, pytest.param(True, marks=open_bug("reads31/under-way"))])
def test_a_first_get_cannot_skip_the_read_that_the_last_life_died_waiting_for(durability, waits):
    def script(world):
        ocean, air = joined(world, OCEAN), joined(world, AIR)
        result(ocean.put(0)), result(air.get(0))
        waiting = waits and air.get(1)
        sleep(2)
        assert not (waiting and waiting.done())
        air.kill()
        air = joined(world, AIR)
        result(ocean.put(1, 2))
        assert result(air.begin(lambda link: link.next_time("in"))) == 1
        got.append(outcome(result, air.get(2)))

    got, air = [], component(1, "ocean", produces=False, max_behind=4)
    run = RunSpec(components={"ocean": component(1), "air": air}, durability=durability)
    World(Scenario(run, {OCEAN: "b1", AIR: "b2"}, traces=True), 0, model=Puppet).play(script)
    promised(got != [[2]], "the read at 2 was given, though that at 1 was never made")
    assert isinstance(got[0], UsageError) and "would skip the read" in str(got[0])
