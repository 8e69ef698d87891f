"""A coordinator's swaps in a row, each of which may rely on the nonces that the last one left."""

import pytest

from gridlink.cluster.store.etcd_store import EtcdStore
from tests.support.etcd.seeds import eventually, lone_etcd


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with lone_etcd(tmp_path_factory.mktemp("etcd")) as url:
        yield url


@pytest.fixture
def leader(url, request):
    store = EtcdStore([url], request.node.name)
    eventually(lambda: store.swap("leader", None, {"leader": b"mine"}))
    assert store.swap("leader", b"mine", {"key": b"1"})
    return store


def test_the_next_swap_takes_one_call(leader, monkeypatch):
    send, calls = leader._gateway.call, []
    monkeypatch.setattr(leader._gateway, "call", lambda *call: calls.append(call) or send(*call))
    assert leader.swap("leader", b"mine", {"key": b"2"})
    assert (len(calls), leader.get("key")) == (1, b"2")


def test_a_leader_that_has_just_been_deposed_writes_nothing(leader, url, request):
    assert EtcdStore([url], request.node.name).swap("leader", b"mine", {"leader": b"rival's"})
    assert not leader.swap("leader", b"mine", {"key": b"2"})
    assert leader.get("key") == b"1"


def test_a_swap_by_another_that_leaves_the_guard_alone_fails_nothing(leader, url, request):
    assert EtcdStore([url], request.node.name).swap("unset", None, {"other": b"1"})
    assert leader.swap("leader", b"mine", {"key": b"2"})
    assert leader.get("key") == b"2"


def test_another_guard_is_looked_at(leader):
    assert not leader.swap("leader", b"rival's", {"key": b"2"})
    assert leader.swap("leader", b"mine", {"leader": b"next"})
    assert not leader.swap("leader", b"mine", {"key": b"2"})
    assert leader.get("key") == b"1"
