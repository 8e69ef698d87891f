"""A broker that hears late of the end is elected, after the coordinator has finished and left."""

from dataclasses import replace

from gridlink.client import admin
from gridlink.wire import messages as m
from tests.simulator.scripting import OCEAN, after, holding, one_way
from tests.simulator.test_drains import ON_SEEDS, _coordinator
from tests.simulator.world import World


def test_down_does_not_take_those_that_have_left_for_lost_copies():
    def script(world):
        world.start()
        after(world, OCEAN, "put", 2)
        for rank in world.ranks.values():
            rank.kill()
        first = world.brokers[_coordinator(world)]
        late = next(broker for broker in world.brokers.values() if broker is not first)

        def unheard(end, _):
            """Only the late broker can answer the command."""
            to_it = end.other.process is late or end.other.machine == "login"
            return to_it and end.process is not late and world.records("run").run.stopping

        with holding(world, m.Okay | m.Shutdown, unheard):
            admin.stop(world.folder)
        assert not first.alive

    World(replace(one_way(brokers=3), homes=ON_SEEDS), seed=0).play(script)
