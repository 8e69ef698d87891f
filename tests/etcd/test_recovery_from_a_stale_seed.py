"""The one seed that has kept its disk was away while a shard moved."""

import psutil
import pytest

from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, cli, wait_until
from tests.support.etcd.seeded import Seeded
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.stories import pair, put, read


@pytest.mark.parametrize("restarted", [False, True], ids=["live", "after a restart of all"])
def test_no_saved_step_is_lost(start_run, restarted):
    etcd_or_skip()
    seeded = Seeded(start_run(pair(ocean={"checkpoint_every": 20}, max_behind=8), up=False))

    def serving():
        brokers = admin.status(RunFolder(seeded.folder(2)), PATIENCE).brokers
        return sum(broker.state != "down" for broker in brokers)

    with seeded.join("ocean") as ocean, seeded.join("air"):
        put(ocean, 0, 10)
        ocean.checkpoint(20)
    seeded.kill(2)
    seeded.kill(4)
    seeded.start(4)
    with seeded.join("ocean") as ocean:
        put(ocean, 20, 30)
        ocean.checkpoint(40)
    seeded.kill(0, 1, emptied=True)
    if restarted:
        seeded.kill(3, 4)
        seeded.start(3, 4)
    seeded.start(2, 0, 1)
    recovery = cli("recover", "--dir", seeded.folder(2), "--go-back")
    assert recovery.returncode == 0, recovery.stderr
    wait_until(lambda: not seeded.brokers[4].alive or serving() == 5)
    assert seeded.brokers[4].alive, seeded.brokers[4].output

    stopped = cli("down", "--dir", seeded.folder(2))
    assert stopped.returncode == 0, stopped.stderr
    assert [broker.wait() for broker in seeded.brokers.values()] == [0] * 5
    seeded.start(*range(5))
    with seeded.join("ocean") as ocean, seeded.join("air") as air:
        assert ocean.next_time("out") == 40
        put(ocean, *range(ocean.restart_time, 50, 10))
        read(air, 0, 10, 20, 30, 40)


@pytest.mark.parametrize("checkpoint", [True, False], ids=["on disk", "in memory only"])
def test_nor_if_that_seed_was_frozen_with_an_old_copy(start_run, checkpoint):
    etcd_or_skip()
    seeded = Seeded(start_run(pair(ocean={"checkpoint_every": 20}, max_behind=8), up=False))
    with seeded.join("ocean") as ocean, seeded.join("air"):
        put(ocean, 0, 10)
        if checkpoint:
            ocean.checkpoint(20)
        (placement,) = admin.browse(RunFolder(seeded.folder(4)), PATIENCE).placements.values()
        stale = int(placement.far.name[1:])
        broker = psutil.Process(seeded.brokers[stale].pid)
        family = [broker, *broker.children(True)]
        for process in family:
            process.suspend()
        put(ocean, 20, 30)
    lost = {0, 1, 2} - {stale}
    seeded.kill(*lost, emptied=True)
    for process in family:
        process.resume()
    for index in (stale, 3, 4):
        seeded.brokers[index].popen.terminate()
        seeded.brokers[index].wait()
    seeded.start(*range(5))
    recovery = cli("recover", "--dir", seeded.folder(stale), "--go-back")
    assert recovery.returncode == 0, recovery.stderr
    with seeded.join("ocean") as ocean, seeded.join("air") as air:
        assert ocean.next_time("out") == 40
        read(air, 0, 10, 20, 30)
