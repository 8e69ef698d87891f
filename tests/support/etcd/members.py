"""Fixtures that give real etcd members."""

import contextlib

import pytest

from gridlink.cluster.store.embedded_etcd.member import EtcdMember
from tests.support.etcd.seeds import TOKEN, Seeds, etcd_or_skip


@pytest.fixture
def unstarted(tmp_path):
    etcd_or_skip()
    seeds = Seeds(tmp_path)
    yield seeds
    seeds.kill(*seeds.processes)
    for index in range(3):
        if seeds.disk(index).exists():
            seeds.empty(index)  # etcd reserves 128 MB.


@pytest.fixture
def seeds(unstarted):
    unstarted.start(0, 1, 2)
    unstarted.serving(0, 1, 2)
    unstarted.write("key", b"first")
    return unstarted


def open_member(seeds, index, data_dir=None):
    host = seeds.addresses[index].partition(":")[0]
    data_dir = data_dir or seeds.disk(index)
    return contextlib.closing(EtcdMember(seeds.addresses, index, data_dir, TOKEN, listen=host))
