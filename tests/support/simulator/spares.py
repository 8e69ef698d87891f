"""Machines with shares of a job, and a spare beside them."""

import pytest

from gridlink.client import admin
from gridlink.launch.spare import NoTasks
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.media import Disk
from tests.simulator.scripting import AIR, HOME, OCEAN, after, expect, far_holder
from tests.simulator.world import World


@pytest.fixture(autouse=True)
def _machines_have_shares(monkeypatch):
    def start(world, start=World.start):
        world.shares = {name: f"{name[1:]}/{len(world.names)}" for name in world.names}
        start(world)

    monkeypatch.setattr(World, "start", start)


def offer(world, spare):
    """One report of a spare. Gives what it is to take over."""
    request = m.Supervise(1, NoTasks(spare, False).report(), 1)
    return admin.supervise(world.folder, request, 20).vacancy


def stand_by(world, spares, seconds):
    """Gives the names that they take. Each starts with an empty disk."""
    taken, end = {}, world.clock.now + seconds
    while world.clock.now < end and len(taken) < spares:
        for spare in sorted({*range(1, spares + 1)} - taken.keys()):
            if vacancy := offer(world, spare):
                taken[spare] = name = vacancy.broker
                world.brokers[name].kill()
                world.disks[name] = Disk(world.random)
                world.start_broker(name)
        sleep(0.1)
    return sorted(taken.values())


def off_the_seeds(world):
    """Gives the ocean's holders, with steps unread, once neither of them is a seed."""
    air = after(world, AIR, "get", 0, pause=True)
    expect(lambda: world.referee.saved[OCEAN] > 2)
    while (far := far_holder(world)) in world.names[:3]:
        faults.crash_broker(world, far, 3)
        sleep(4)
        expect(world.whole)
    return air, [HOME, far]
