"""A guest dies just as a get returns, and its producer has no credit left."""

import pytest

from tests.simulator.clock import sleep
from tests.simulator.scenario import component
from tests.simulator.scripting import OCEAN, after, one_way
from tests.simulator.world import World
from tests.support.simulator.guests import GUEST


@pytest.mark.parametrize("later", [0.5, 0])
def test_a_guest_that_dies_as_its_get_returns_is_dropped(later):
    def script(world):
        world.start()
        after(world, OCEAN, "put", 2)
        world.start_rank(GUEST)
        guest = after(world, GUEST, "get", 8, pause=bool(later))
        if later:
            sleep(later)
        guest.kill()
        sleep(40)

    scenario = one_way(
        guest=component(1, "ocean", produces=False, delivery="direct", max_behind=1),
        air={"max_behind": 1, "produces": False},
        steps=30,
        run={"lost": 15.0},
        timeouts=(None,),
    )
    record = World(scenario, 0).play(script).records("component/").components["guest"]
    assert record.detached, "40 s after its death, it still holds its producer"
