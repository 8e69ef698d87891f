"""Seeds that go on from old disks have forgotten what brokers still know."""

import shutil

import pytest

from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, cli, wait_until
from tests.support.etcd.seeded import Seeded
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.stories import exchange, pair, put, read


def to_checkpoint(seeded, end):
    with seeded.join("ocean") as ocean, seeded.join("air") as air:
        for t in range(ocean.restart_time, end, 10):
            exchange(ocean, air, t)
            ocean.checkpoint(t + 10), air.checkpoint(t + 10)


@pytest.fixture
def seeded(start_run):
    etcd_or_skip()
    every = {"checkpoint_every": 10}
    seeded = Seeded(start_run(pair(every, every), up=False))
    to_checkpoint(seeded, 10)
    seeded.kill(2)
    return seeded


def recover_from_the_seed_that_was_away(seeded):
    seeded.kill(*(index for index in (0, 1) if seeded.brokers[index].alive))
    for index in (0, 1):
        shutil.rmtree(seeded.folder(index))
    seeded.start(*(index for index, broker in seeded.brokers.items() if not broker.alive))
    recovery = cli("recover", "--dir", seeded.folder(2), "--go-back")
    assert recovery.returncode == 0, recovery.stderr


def goes_on_from(seeded, time):
    with seeded.join("ocean") as ocean, seeded.join("air") as air:
        assert ocean.restart_time == air.restart_time == time
        put(ocean, time)
        read(air, time)


def test_recover_keeps_the_checkpoints_of_a_job_whose_stop_the_seed_has_missed(seeded):
    to_checkpoint(seeded, 40)
    assert cli("down", "--dir", seeded.folder(4)).returncode == 0
    assert [seeded.brokers[index].wait() for index in (0, 1, 3, 4)] == [0] * 4
    recover_from_the_seed_that_was_away(seeded)
    goes_on_from(seeded, 40)


def test_brokers_that_kept_running_follow_a_coordinator_whose_terms_have_gone_back(seeded):
    def brokers():
        return admin.status(RunFolder(seeded.folder(4)), PATIENCE).brokers

    for _ in range(2):
        (leader,) = (int(broker.name[1:]) for broker in brokers() if broker.coordinator)
        seeded.kill(leader)
        seeded.start(leader)
    to_checkpoint(seeded, 20)
    recover_from_the_seed_that_was_away(seeded)
    wait_until(lambda: sum(broker.state != "down" for broker in brokers()) == 5)
    goes_on_from(seeded, 20)
