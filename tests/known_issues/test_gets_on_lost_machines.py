"""A reader is lost with its machine, in a get whose step has not even been put."""

from gridlink import UsageError
from gridlink.config.spec import RunSpec
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, OCEAN
from tests.simulator.world import World


@open_bug("reads31/under-way")
def test_a_first_get_cannot_skip_the_read_that_a_lost_machine_waited_for():
    def script(world):
        ocean, air = joined(world, OCEAN), joined(world, AIR)
        result(ocean.put(0)), result(air.get(0))
        waiting = air.get(1)
        sleep(2)
        assert not waiting.done()
        world.brokers["b4"].kill(), air.kill()
        sleep(5)
        world.start_broker("b4")
        air = joined(world, AIR)
        result(ocean.put(1, 2))
        assert result(air.begin(lambda link: link.next_time("in"))) == 1
        got.append(outcome(result, air.get(2)))

    got, air = [], component(1, "ocean", produces=False, max_behind=4)
    run = RunSpec(components={"ocean": component(1), "air": air})
    World(Scenario(run, {OCEAN: "b3", AIR: "b4"}, 5), 0, model=Puppet).play(script)
    promised(got != [[2]], "the read at 2 was given, though that at 1 was never made")
    assert isinstance(got[0], UsageError) and "would skip the read" in str(got[0])
