"""A run in which the bodies of some messages cross the network slowly."""

from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scripting import AIR, ARCHIVE, OCEAN, one_way
from tests.simulator.world import World

LOST = 10.0


def play(script, stalled=900.0, ocean=None, traces=False, **air):
    def begin(world):
        ranks = [joined(world, key) for key in (OCEAN, AIR, ARCHIVE)]
        result(ranks[0].put(0)), result(ranks[1].get(0))
        sleep(2)
        script(world, *ranks[:2])

    run = {"lost": LOST, "stalled": stalled}
    World(
        one_way(ocean, {"delivery": "bundled"} | air, run=run, traces=traces), 0, model=Puppet
    ).play(begin)


def slow_down(world, kind, seconds, wanted=lambda _: True):
    """Each body of this kind takes so long to cross the network, and nothing else does."""
    network = world.network
    usual = network.queueing

    def queueing(end, size):
        is_slow = isinstance(sent := end.last_sent(), kind) and wanted(sent)
        return max(0, end._last - world.clock.now) + seconds if is_slow else usual(end, size)

    network.queueing = queueing
