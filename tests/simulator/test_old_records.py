"""The coordinator's records go back within a job, and the disks show it."""

from functools import partial

import pytest
from msgspec import msgpack

from gridlink.broker.node import Node
from gridlink.client import admin
from gridlink.wire.identity import Identity
from gridlink.wire.records import RunRecord
from tests.simulator import broker, faults
from tests.simulator.clock import sleep
from tests.simulator.scripting import AIR, HOME, OCEAN, after, after_each, expect, one_way
from tests.simulator.world import World
from tests.support.simulator.copies import BUNDLED, start, stop, unread_step

EVERY = {"checkpoint_every": 4}


def checkpoints(world):
    components = world.records("component/").components
    return components["ocean"].checkpoint, components["air"].checkpoint


def go_back(world, down, until):
    """The records are copied at t=4, and put back once the run has gone on and ended."""
    world.start()
    expect(lambda: checkpoints(world) == (4, 4))
    backup = dict(world.keys)
    after_each(world, (OCEAN, "put", until), (AIR, "get", until), pause=True)
    sleep(1)
    world.fenced, reached = 1, checkpoints(world)
    if down:
        admin.stop(world.folder, timeout=40)
    for process in (*world.brokers.values(), *world.ranks.values()):
        process.kill()
    world.keys.clear()
    world.keys.update(backup)
    for name in world.names:
        world.start_broker(name)
    sleep(8)
    return reached


@pytest.fixture
def _apart(monkeypatch):
    """Simulated disks bear a run's identity from the start, so the records must too."""
    named, begin = msgpack.encode(RunRecord(identity=Identity("simulated"))), World.start
    monkeypatch.setattr(World, "start", lambda w: (w.keys.setdefault("run", named), begin(w)))
    monkeypatch.setattr(broker, "Node", partial(Node, terms={"folders": "their own"}))


@pytest.mark.usefixtures("_apart")
@pytest.mark.parametrize("durability", ["auto", "disk"])
def test_seeds_that_have_forgotten_checkpoints_are_told_by_the_disks(durability):
    def script(world):
        reached = go_back(world, down=False, until=13)
        assert checkpoints(world) == reached == (12, 12)
        for key in list(world.ranks):
            world.start_rank(key)

    World(one_way(EVERY, EVERY, run={"durability": durability}, steps=20), seed=0).play(script)


@pytest.mark.usefixtures("_apart")
def test_seeds_that_have_forgotten_a_life_do_not_give_its_number_again():
    def script(world):
        world.start()
        after(world, AIR, "get", 2, pause=True)
        backup = world.keys["ranks/air"]
        faults.crash_rank(world, AIR, 0)
        forgotten = after(world, AIR, "get", 5, pause=True)
        leader = next(n for n, each in world.brokers.items() if each.node.candidate.coordinator)
        world.brokers[leader].kill()
        world.keys["ranks/air"] = backup
        world.start_broker(leader)
        sleep(10)
        world.start_rank(AIR)
        successor = after(world, AIR, "join", 0)
        assert successor.link._session.life > forgotten.link._session.life
        forgotten.resume()

    World(one_way(steps=20), seed=0).play(script)


@pytest.mark.parametrize(("down", "until"), [(True, 7), (False, 13)], ids=["down", "checkpoint"])
def test_a_backup_over_a_run_that_has_gone_on_is_refused(down, until):
    def script(world):
        go_back(world, down, until)
        assert "records are older than" in world.brokers[HOME].node.refusal
        assert world.disks[HOME].content

    World(one_way(EVERY, EVERY, run={"durability": "disk"}, steps=20), seed=0).play(script)


def test_a_disk_of_a_job_that_a_restored_backup_has_undone_is_refused():
    def job(world):
        start(world)
        expect(lambda: world.placements()[HOME].complete_in == 2 and world.whole())
        stop(world)

    def script(world):
        world.start()
        unread_step(world)
        stop(world)
        keys, disks = dict(world.keys), {n: dict(d.content) for n, d in world.disks.items()}
        job(world)
        undone = world.disks[HOME].content
        world.keys.clear()
        world.keys.update(keys)
        for name, content in disks.items():
            world.disks[name].content = content
        job(world)
        world.disks[HOME].content = dict(undone)
        start(world)
        sleep(5)
        assert "a job that was undone" in world.brokers[HOME].node.refusal
        assert world.disks[HOME].content == undone

    World(one_way(air=BUNDLED), seed=0).play(script)
