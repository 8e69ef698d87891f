"""Ranks that join before their machine's broker is up still end up beside it."""

import os
import socket
import sys

import pytest
from msgspec.structs import replace

import gridlink
from gridlink.client import admin
from gridlink.client.net import discovery
from gridlink.launch.broker_config import BrokerConfig
from gridlink.launch.broker_setup import settle
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, wait_until
from tests.support.etcd.seeded import Seeded
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.runs import HOSTS, token_file
from tests.support.stories import GRID, Pending, exchange, pair, put, read

ON_HOST = """
import runpy, socket, sys
socket.gethostname = lambda host=sys.argv.pop(1): host
runpy.run_module("gridlink", run_name="__main__")
"""


@pytest.fixture
def seeded(start_run):
    etcd_or_skip()
    return Seeded(start_run(pair(), up=False))


def folder_without_a_broker(seeded, index):
    """A machine's folder as `gridlink broker` has made it, just before the broker listens."""
    config = BrokerConfig(name=f"m{index}", machine=f"m{index}", listen=HOSTS[index])
    folder = RunFolder(seeded.folder(index))
    settle(seeded.run.spec, folder, config, seeded.seeds.split(","), token_file(seeded.run), True)
    return folder


def placements(seeded):
    return admin.browse(RunFolder(seeded.folder(0)), PATIENCE).placements


def near_holder(seeded, shard):
    placement = placements(seeded)[shard]
    return placement.active and placement.near.name


def test_a_rank_waits_for_a_broker_that_is_starting(seeded, monkeypatch):
    monkeypatch.setattr(discovery, "_BROKER_START", PATIENCE)
    folder = folder_without_a_broker(seeded, 5)
    joining = Pending(gridlink.join, "ocean", rank=0, grid=GRID, run=folder.path).still_waits()
    seeded.start(5)
    with joining.result():
        assert {*placements(seeded)} == {"m5"} and near_holder(seeded, "m5") == "m5"


def test_machines_without_brokers_get_a_shard_each_which_goes_home(seeded, monkeypatch):
    def join(component, host, folder):
        os.utime(folder.manifest_file, (0, 0))  # No broker is on its way.
        monkeypatch.setattr(socket, "gethostname", lambda: host)
        return gridlink.join(component, rank=0, grid=GRID, run=folder.path)

    bare, late = folder_without_a_broker(seeded, 6), folder_without_a_broker(seeded, 5)
    air = join("air", "bare", bare)
    ocean = join("ocean", "late.example", late)
    exchange(ocean, air, 0)
    assert {*placements(seeded)} == {"bare", "late.example"}

    words = "broker", seeded.run.file, "--dir", late.path, "--seeds", seeded.seeds
    words += "--name", "m5", "--machine", "m5", "--listen", HOSTS[5]
    seeded.run.start([sys.executable, "-c", ON_HOST, "late.example", *map(str, words)])
    wait_until(lambda: near_holder(seeded, "late.example") == "m5")
    exchange(ocean, air, 10, 20)
    assert ocean._session.segment, "it shares memory with its broker"
    ocean.close(), air.close()


def test_a_rank_in_a_container_finds_its_machine_s_broker(seeded, monkeypatch):
    monkeypatch.setattr(socket, "gethostname", lambda: "container")
    with seeded.join("ocean"):
        assert {*placements(seeded)} == {"m4"}


def test_ranks_on_other_hosts_than_a_shared_folder_s_brokers_take_no_broker_s_shard(
    start_run, monkeypatch
):
    run = start_run(pair())
    manifest = replace(run.folder.manifest(), local=[])
    os.utime(run.folder.manifest_file, (0, 0))
    for host, shard in ("node7", "node7"), ("node8", "node8"), ("(none)", "_none_"):
        monkeypatch.setattr(socket, "gethostname", lambda host=host: host)
        assert discovery.RunLocator.of_rank(run.folder, manifest, "air", 0).shard() == shard


def test_guests_on_hosts_without_brokers_add_no_shards(start_run, monkeypatch):
    """A shard is kept for the whole run, and each guest may come from a new host."""
    run = start_run(pair())
    manifest = replace(run.folder.manifest(), local=[])
    for host in "login1", "3f9c2a7b11d0":
        monkeypatch.setattr(socket, "gethostname", lambda host=host: host)
        locator = discovery.RunLocator.of_rank(run.folder, manifest, "notebook", 0)
        assert locator.shard() in run.folder.brokers()


def test_a_run_whose_ranks_were_given_the_shard_remote_goes_on(start_run, monkeypatch):
    """Earlier releases gave that name to all ranks that had found no broker."""
    run = start_run(pair())
    with monkeypatch.context() as patch:
        patch.setenv("GRIDLINK_BROKER", "remote")
        put(ocean := run.join("ocean", grid=GRID), 0, 10)
    ocean.abort(), run.down()
    put(run.up().join("ocean", grid=GRID), 20)
    read(run.join("air", grid=GRID), 0, 10, 20)
    assert admin.browse(run.folder, PATIENCE).components["ocean"].shards == {"remote": 1}
