"""A new life may begin past a read only if an earlier life may have got it."""

import pytest

from gridlink import UsageError
from gridlink.config.spec import RunSpec
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, OCEAN
from tests.simulator.world import World


def play(script, durability, delivery):
    air = component(1, "ocean", produces=False, max_behind=4, delivery=delivery)
    run = RunSpec(components={"ocean": component(1), "air": air}, durability=durability)
    World(Scenario(run, {OCEAN: "b1", AIR: "b2"}, traces=True), 0, model=Puppet).play(script)


@pytest.mark.parametrize("durability", ["memory", "disk"])
@pytest.mark.parametrize("delivery", ["auto", "direct"])
@pytest.mark.parametrize(("waits", "lives"), [(0, 1), (0.1, 1), (2, 1), (2, 2)])
@pytest.mark.parametrize("read", [0, 1])
def test_a_first_get_cannot_skip_the_read_that_the_last_life_died_waiting_for(
    durability, delivery, waits, lives, read
):
    def script(world):
        ocean, air = joined(world, OCEAN), joined(world, AIR)
        if read:
            result(ocean.put(0)), result(air.get(0))
        for _ in range(lives):
            waiting = waits and air.get(read)
            sleep(waits or 2)
            assert not (waiting and waiting.done())
            air.kill()
            air = joined(world, AIR)
        result(ocean.put(read, read + 1))
        assert result(air.begin(lambda link: link.next_time("in"))) == read
        with pytest.raises(UsageError, match=f"would skip the read at t={read}"):
            result(air.get(read + 1))
        assert result(air.get(read, read + 1)) == [read, read + 1]

    play(script, durability, delivery)
