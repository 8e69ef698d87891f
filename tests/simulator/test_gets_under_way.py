"""A new life may not begin past a read that an earlier life may not have made."""

import pytest

from gridlink import UsageError
from gridlink.config.spec import RunSpec
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, OCEAN
from tests.simulator.world import World


def play(script, durability, delivery, **keys):
    air = component(1, "ocean", produces=False, max_behind=4, delivery=delivery, **keys)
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


@pytest.mark.parametrize("durability", ["memory", "disk"])
@pytest.mark.parametrize("checkpoints", [False, True])
def test_nor_one_that_a_rank_had_not_asked_for_when_its_machine_was_lost(durability, checkpoints):
    def script(world):
        ocean, air = joined(world, OCEAN), joined(world, AIR)
        result(ocean.put(0, 1, 2, 3)), result(air.get(0, 1, 2))
        if checkpoints:
            result(air.begin(lambda _: air._checkpoint(3)))
        result(ocean.put(4))
        sleep(2)
        world.brokers["b2"].kill(), air.kill()
        sleep(5)
        air = joined(world, AIR)
        with pytest.raises(UsageError, match="would skip the read at t=3"):
            result(air.get(4))
        assert result(air.get(3, 4)) == [3, 4]

    play(script, durability, "auto", **{"checkpoint_every": 3} if checkpoints else {})


@pytest.mark.parametrize("durability", ["memory", "disk"])
@pytest.mark.parametrize("delivery", ["auto", "direct"])
def test_nor_the_read_that_it_waited_for_when_its_machine_was_lost(durability, delivery):
    """Its holders cannot tell whether that get returned, so the read is marked."""

    def script(world):
        ocean, air = joined(world, OCEAN), joined(world, AIR)
        result(ocean.put(0)), result(air.get(0))
        waiting = air.get(1)
        sleep(2)
        assert not waiting.done()
        world.brokers["b2"].kill(), air.kill()
        sleep(5)
        air = joined(world, AIR)
        result(ocean.put(1, 2))
        assert result(air.begin(lambda link: link.next_time("in"))) == 1
        with pytest.raises(UsageError, match=r"would skip the read at t=1.*link.next_time"):
            result(air.get(2))
        assert result(air.begin(lambda link: link.get("in", 1).repeated))
        assert result(air.get(2)) == [2]

    play(script, durability, delivery)
