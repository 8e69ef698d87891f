"""A frozen rank whose machine has no broker, and an outage that ends its connections."""

from math import inf
from types import SimpleNamespace

import pytest

from gridlink import PeerLost
from gridlink.broker.sessions import RankSession
from gridlink.config.spec import RunSpec
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, OCEAN
from tests.simulator.world import World

LOST = 10.0


@pytest.mark.parametrize("fate", ["wakes", "dies", "is cut off"])
def test_it_is_waited_for_as_long_as_its_kernel_vouches_for_it(fate):
    def script(world):
        ocean, air = joined(world, OCEAN), joined(world, AIR)
        result(ocean.put(0)), result(air.get(0)), result(ocean.put(1)), air.pause()
        others = [world.machine(name) for name in world.names]
        faults.partition(world, [air.machine], others, 6)
        sleep(2 * LOST)  # Nobody waits, and so there is no survey.
        faults.partition(world, [air.machine], others, 6)
        put = ocean.put(2)
        sleep(3 * LOST)
        assert not put.done()
        if fate == "wakes":
            air.resume()
            assert result(air.get(1)) and result(put)
            return
        air.kill() if fate == "dies" else faults.partition(world, [air.machine], others, 3 * LOST)
        began = world.clock.now
        with pytest.raises(PeerLost):
            result(put)
        assert LOST - 1 <= world.clock.now - began < LOST + 3

    air = component(1, "ocean", produces=False, max_behind=1, delivery="bundled")
    run = RunSpec(components={"ocean": component(1), "air": air}, lost=LOST)
    World(Scenario(run, {OCEAN: "b3", AIR: "b9"}), 0, model=Puppet).play(script)


def test_a_dead_ranks_socket_that_answers_once_more_does_not_restart_the_count():
    class Orphan:
        """Its kernel answers probes, and resets the connection at the first byte."""

        quiet = 0.0

        def silence(self):
            return self.quiet

        def send(self, message):
            self.quiet = inf

    env = SimpleNamespace(now=lambda: 17.0)
    session = RankSession(env, None, "air", 0, (1, 1), 1, 0.0, ended=0.0, lifeline=Orphan())
    session.look_at_lifeline(), session.look_at_lifeline()
    assert session.away(20.0) == 20.0
