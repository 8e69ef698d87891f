"""A user's own etcd."""

import socket

import msgspec
import pytest

from gridlink.cluster.store.embedded_etcd.credentials import seed_login, write_credentials
from gridlink.cluster.store.etcd_http import Gateway
from gridlink.cluster.store.etcd_store import EtcdStore, Login, run_prefix
from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.errors import ConfigError
from tests.support.etcd.load import registry
from tests.support.etcd.seeds import eventually, free_address, lone_etcd
from tests.support.stories import Pending


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with lone_etcd(tmp_path_factory.mktemp("etcd")) as url:
        yield url


def test_runs_that_share_an_etcd_see_only_their_own_keys(url):
    one, other = (EtcdStore([url], run_prefix(token)) for token in ("one", "other"))
    assert one.swap("key", None, {"key": b"1"})
    assert other.swap("key", None, {"key": b"2"})
    assert (one.read_all(), other.read_all()) == ({"key": b"1"}, {"key": b"2"})


def test_the_record_of_100_000_ranks_fits_into_a_default_etcds_request(url):
    ranks = registry(100_000)
    ranks.taken = {3600: set(range(1, 100_000))}
    store, record = EtcdStore([url], "large"), msgspec.msgpack.encode(ranks)
    assert len(record) > 3 << 20
    eventually(lambda: store.swap("unset", None, {"ranks": record}))
    assert eventually(store.read_all) == {"ranks": record}


def test_a_large_value_that_format_1_stored_as_it_was_is_read_and_replaced(url):
    old, new = (msgspec.msgpack.encode(registry(count)) for count in (1000, 2000))
    Gateway([url], Login()).call("kv/put", {"key": b"old/keys/ranks", "value": old})
    store = EtcdStore([url], "old")
    assert store.read_all() == {"ranks": old}
    assert store.swap("ranks", old, {"ranks": new})
    assert store.swap("ranks", new, {"other": b"\xc1"})
    assert (store.get("ranks"), store.get("other")) == (new, b"\xc1")


def test_a_dead_endpoint_is_passed_over(url):
    store = EtcdStore([f"http://{free_address()}", url], "dead")
    assert store.swap("key", None, {"key": b"1"})


def test_a_call_gives_up_when_its_gateway_is_closed():
    with socket.create_server(("127.0.0.1", 0)) as silent:
        gateway = Gateway([f"http://127.0.0.1:{silent.getsockname()[1]}"], Login())
        call = Pending(gateway.call, "kv/range", {"key": b"any"}, 3600)
        with silent.accept()[0]:
            gateway.close()
            with pytest.raises(StoreUnavailable):
                call.result()


def test_a_swap_that_arrives_twice_succeeds_once(url, monkeypatch):
    store, rival = EtcdStore([url], "twice"), EtcdStore([url], "twice")
    send = store._gateway.call

    def send_twice(method, request, *_):
        if "compare" in request:
            send(method, request)
            assert rival.swap("key", b"mine", {"key": b"rival's"})
        return send(method, request)

    monkeypatch.setattr(store._gateway, "call", send_twice)
    assert store.swap("unset", None, {"key": b"mine"})
    assert store.get("key") == b"rival's"


def test_a_swap_that_was_given_up_cannot_undo_a_later_one(url, monkeypatch):
    store = EtcdStore([url], "late")
    send, delayed = store._gateway.call, []

    def delay_the_first_write(method, request, *_):
        if "compare" in request and not delayed:
            delayed.append(request)
            raise StoreUnavailable
        return send(method, request)

    monkeypatch.setattr(store._gateway, "call", delay_the_first_write)
    with pytest.raises(StoreUnavailable):
        store.swap("unset", None, {"key": b"old"})
    assert store.swap("unset", None, {"key": b"new"})
    send("kv/txn", delayed[0])
    assert store.get("key") == b"new"


def test_a_password_is_needed_and_outlasts_its_session(tmp_path, monkeypatch):
    with lone_etcd(tmp_path) as url:
        admin = Gateway([url], Login())._endpoints[0]
        admin.call("auth/user/add", {"name": "root", "password": "se:cret"}, 60)
        admin.call("auth/user/grant", {"user": "root", "role": "root"}, 60)
        admin.call("auth/enable", {}, 60)
        with pytest.raises(StoreUnavailable, match="user name is empty"):
            EtcdStore([url], "run").get("key")

        monkeypatch.setenv("ETCDCTL_USER", "root:se:cret")
        store = EtcdStore([url], "run", Login.from_environment())
        eventually(lambda: store.swap("unset", None, {"key": b"1"}))
        # Setting a password ends that user's sessions.
        root = Gateway([url], Login.from_environment())._endpoints[0]
        root.call("auth/user/changepw", {"name": "root", "password": "se:cret"}, 60)
        assert eventually(lambda: store.get("key")) == b"1"


def test_a_client_certificate_is_shown_to_an_etcd_that_demands_one(tmp_path):
    write_credentials(tmp_path, "any")
    login = seed_login(tmp_path)
    with lone_etcd(tmp_path, login) as url:
        assert eventually(lambda: EtcdStore([url], "run", login).swap("unset", None, {"key": b"1"}))
        with pytest.raises(StoreUnavailable):
            EtcdStore([url], "run", Login(login.ca_file, server_name=login.server_name)).get("key")


@pytest.mark.parametrize(
    ("endpoints", "login", "message"),
    [
        ([], Login(), "No etcd endpoint"),
        (["localhost:2379"], Login(), "is not a URL"),
        (["http://localhost:port"], Login(), "is not a URL"),
        (["https://localhost:2379"], Login(ca_file="absent.pem"), "absent.pem"),
    ],
)
def test_bad_settings_are_refused_at_once(endpoints, login, message):
    with pytest.raises(ConfigError, match=message):
        EtcdStore(endpoints, "run", login)
