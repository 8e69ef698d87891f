"""Stops and starts a run whose copies a test can spoil."""

from gridlink.client import admin
from tests.simulator.clock import sleep
from tests.simulator.scenario import OUTPUT
from tests.simulator.scripting import AIR, HOME, OCEAN, after, expect

BUNDLED = {"delivery": "bundled", "max_behind": 12}
STEP = 10
"""Further ahead than the reader's broker has fetched."""
SYNCED = {"durability": "disk"}


def unread_step(world):
    """Gives the paused reader, and the bytes of a step that it has yet to read."""
    air = after(world, AIR, "get", 0, pause=True)
    expect(lambda: world.referee.saved[OCEAN] > STEP)
    sleep(1)
    replica = world.brokers[HOME].node.replicas[HOME]
    feed = replica.state.member(*OCEAN).streams[OUTPUT].feeds["air.in"]
    return air, bytes(replica.store.reader(feed.reads[STEP])())


def rot(world, name, piece):
    disk, world.rotted = world.disks[name], True
    rotten = {file: data.replace(piece, bytes(len(piece))) for file, data in disk.content.items()}
    assert rotten != disk.content
    disk.content = rotten


def stop(world):
    world.fenced = world.records("run").run.generation
    admin.stop(world.folder, timeout=40)
    for process in (*world.brokers.values(), *world.ranks.values()):
        process.kill()


def start(world, without=""):
    for name in world.names:
        if name != without:
            world.start_broker(name)


def start_ranks(world):
    for key in list(world.ranks):
        world.start_rank(key)
