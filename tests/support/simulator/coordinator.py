"""Finds the coordinator of a long run, and cuts its links."""

from tests.simulator import faults
from tests.simulator.scripting import one_way

LONG = 1000
SEEDS = "b0", "b1", "b2"


def leader(world):
    leading = [
        b for b in map(world.brokers.get, SEEDS) if b.running and b.node.candidate.coordinator
    ]
    return leading[0].name if len(leading) == 1 else None


def cut(world, one, other, seconds=LONG, one_way=False):
    faults.partition(world, [world.machine(one)], [world.machine(other)], seconds, one_way)


def long_run():
    return one_way(steps=150, pace=0.3)
