"""A run whose seeds can lose their disks."""

import shutil

import psutil
import pytest

import gridlink
from gridlink.client import admin
from gridlink.launch.local import is_alive
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, gridlink_command, wait_until
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.runs import HOSTS, free_seeds, token_file
from tests.support.stories import GRID, pair, put


class Seeded:
    """Five brokers, of which the first three are seeds."""

    def __init__(self, run):
        self.run, self.seeds, self.brokers = run, free_seeds(), {}
        self.start(*range(5))
        self.await_votes(3)

    def folder(self, index):
        return self.run.path / f"disk{index}"

    def card(self, index):
        return RunFolder(self.folder(index)).card(f"m{index}")

    def start(self, *indices, env=None):
        before = {index: self.card(index) for index in indices}
        for index in indices:
            command = gridlink_command(
                *("broker", self.run.file, "--dir", self.folder(index), "--name", f"m{index}"),
                *("--seeds", self.seeds, "--token-file", token_file(self.run)),
                *("--listen", HOSTS[index], "--machine", f"m{index}"),
            )
            self.brokers[index] = self.run.start(command, env=env)
        wait_until(lambda: all(self.card(index) != card for index, card in before.items()))

    def kill(self, *indices, emptied=False):
        brokers = [psutil.Process(self.brokers[index].pid) for index in indices]
        family = [each for broker in brokers for each in (broker, *broker.children(True))]
        for process in family:
            process.suspend()
        for process in reversed(family):  # A child may be gone once its parent is.
            process.kill()
        wait_until(lambda: not any(map(is_alive, family)))
        for index in indices if emptied else ():
            shutil.rmtree(self.folder(index))

    def await_votes(self, count):
        def votes():
            status = admin.status(RunFolder(self.folder(4)), PATIENCE)
            return sum(bool(broker.votes) for broker in status.brokers)

        wait_until(lambda: votes() == count)

    def join(self, component):
        return gridlink.join(component, rank=0, grid=GRID, run=self.folder(4))


@pytest.fixture
def seeded(start_run):
    etcd_or_skip()
    seeded = Seeded(start_run(pair(ocean={"checkpoint_every": 10}, max_behind=8), up=False))
    with seeded.join("ocean") as ocean, seeded.join("air"):
        put(ocean, 0, 10)
        ocean.checkpoint(20)
    return seeded


_STAYS_A_LEARNER = """
from gridlink.cluster.store.etcd_http import Gateway

def call(self, path, *more, real=Gateway.call, **keywords):
    return {} if path.endswith("/promote") else real(self, path, *more, **keywords)

Gateway.call = call
"""
