"""A consumer that lags, and the copy of its backlog."""

from contextlib import contextmanager

from gridlink.wire import messages as m
from tests.simulator import backlogs, faults
from tests.simulator.scripting import AIR, HOME, OCEAN, after, expect, far_holder, holding, one_way


def lagging(**settings):
    return one_way(air={"max_behind": 1000}, steps=60, pace=0.2, **settings)


def placement(world):
    return world.placements()[HOME]


@contextmanager
def copying(world, fault=faults.destroy_broker):
    """The air stands still, the ocean's far holder is replaced, and no old step gets through."""
    air = after(world, AIR, "get", 2, pause=True)
    after(world, OCEAN, "put", 15)
    with holding(world, m.GetBlobs, backlogs.is_backlog_line):
        fault(world, earlier := far_holder(world))
        expect(lambda: placement(world).active and placement(world).partial)
        yield earlier
    air.resume()
