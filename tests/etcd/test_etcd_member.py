"""Three real etcd members, killed, frozen and given the wrong disks."""

import contextlib
import json
import socket
import ssl

import psutil
import pytest

from gridlink.cluster.store.embedded_etcd.credentials import seed_login, write_credentials
from gridlink.cluster.store.embedded_etcd.member import proxy_addresses
from gridlink.cluster.store.embedded_etcd.process import EtcdProcess
from gridlink.cluster.store.etcd_http import Gateway
from gridlink.cluster.store.etcd_store import Login
from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.errors import ConfigError
from tests.support.etcd.members import open_member, seeds, unstarted  # noqa: F401
from tests.support.etcd.seeds import etcd_or_skip, eventually


def test_two_empty_seeds_wait_for_the_third_and_closing_leaves_no_process(unstarted):  # noqa: F811
    unstarted.start(1)
    before = psutil.Process().children()
    with open_member(unstarted, 0) as member:
        eventually(lambda: f"waiting for {unstarted.addresses[2]}:" in member.state)
        with pytest.raises(StoreUnavailable, match="waiting for"):
            member.get("key")
        unstarted.start(2)
        eventually(lambda: member.swap("unset", None, {"key": b"1"}))
        assert unstarted.read(2) == {"key": b"1"}
        [supervisor] = set(psutil.Process().children()) - {
            *before,
            psutil.Process(unstarted.processes[2].pid),
        }
        [etcd] = supervisor.children()
    assert not supervisor.is_running() and not etcd.is_running()


def test_members_that_return_with_any_disk_are_replaced_one_after_another(seeds):  # noqa: F811
    seeds.copy_disk(0, "old")
    first_members = seeds.members()
    for index, disk in enumerate(["old", "empty", "good"]):
        seeds.kill(index)
        seeds.write(disk, b"written without it")
        if disk == "old":
            seeds.restore_disk(index, "old")
        elif disk == "empty":
            seeds.empty(index)
        seeds.start(index)
        seeds.serving(index)
        assert "rejoining as a learner" in seeds.log(index)
    assert len(seeds.members()) == 3
    assert not set(seeds.members().values()) & set(first_members.values())
    assert set(seeds.read(0)) == {"key", "old", "empty", "good"}


def test_a_frozen_leader_is_replaced_and_serves_nothing_stale_on_waking(seeds):  # noqa: F811
    leader = seeds.leader()
    for process in seeds.family(leader):
        process.suspend()
    seeds.write("key", b"second")
    for process in seeds.family(leader):
        process.resume()
    assert seeds.read(leader) == {"key": b"second"}


@pytest.mark.parametrize("victim", [1, 2], ids=["supervisor", "etcd"])
def test_a_member_that_dies_under_a_live_broker_comes_back(seeds, victim):  # noqa: F811
    member = seeds.members()[0]
    seeds.family(0)[victim].kill()
    eventually(lambda: seeds.members().get(0, member) != member)
    assert seeds.read(0) == {"key": b"first"}


@pytest.mark.parametrize("fault", ["none", "empty", "damaged"])
def test_the_next_job_resumes_on_other_hosts(seeds, fault):  # noqa: F811
    seeds.kill(0, 1, 2)
    if fault == "empty":
        seeds.empty(0)
    elif fault == "damaged":
        for file in seeds.disk(0).rglob("*.wal"):
            file.write_bytes(b"rubbish" * 100)
    seeds.move()
    seeds.start(0, 1, 2)
    seeds.serving(0, 1, 2)
    assert seeds.read(0) == {"key": b"first"}


def change_a_stored_byte(seeds, index):  # noqa: F811
    """etcd writes its database 0.1 s behind its log, which would mend a change to a newer key."""
    database = seeds.disk(index) / "etcd/disk/member/snap/db"
    eventually(lambda: b"first" in database.read_bytes())
    seeds.kill(0, 1, 2)
    database.write_bytes(database.read_bytes().replace(b"first", b"firsT"))


def make_oldest(seeds, index):  # noqa: F811
    mark = seeds.disk(index) / "etcd/disk/mark.json"
    mark.write_text(json.dumps(json.loads(mark.read_text()) | {"revision": 0}))


def test_a_changed_byte_in_one_of_the_newest_disks_is_never_read(seeds):  # noqa: F811
    change_a_stored_byte(seeds, 0)
    make_oldest(seeds, 2)
    with open_member(seeds, 0) as damaged:
        seeds.start(1, 2)
        assert eventually(damaged.read_all) == {"key": b"first"}
        assert [seeds.read(index) for index in range(3)] == [{"key": b"first"}] * 3


def test_a_member_that_resumes_and_hangs_gives_way_to_the_other_two(seeds, tmp_path, monkeypatch):  # noqa: F811
    seeds.kill(0, 1, 2)
    make_oldest(seeds, 2)
    (hanging := tmp_path / "etcd").write_text("#!/bin/sh\nexec /bin/sleep 600\n")
    hanging.chmod(0o755)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(tmp_path))
        seeds.start(0)
    with open_member(seeds, 1) as sound:
        seeds.start(2)
        assert eventually(sound.read_all) == {"key": b"first"}
        assert "replacing it" in seeds.log(0)


def test_two_disks_that_differ_wait_for_the_third(seeds):  # noqa: F811
    change_a_stored_byte(seeds, 0)
    with open_member(seeds, 1) as sound:
        seeds.start(0)
        eventually(lambda: "disks differ" in sound.state)
        with pytest.raises(StoreUnavailable):
            sound.read_all()
        seeds.start(2)
        assert eventually(sound.read_all) == {"key": b"first"}


def test_an_old_disk_and_a_lagging_one_do_not_outvote_the_newest(seeds):  # noqa: F811
    seeds.copy_disk(0, "old")
    seeds.kill(1)
    seeds.write("key", b"only on 0 and 2")
    revision = int(seeds.gateway.call("kv/range", {"key": b"any"})["header"]["revision"])
    eventually(lambda: seeds.marked_revision(2) >= revision)
    seeds.kill(0, 2)
    seeds.restore_disk(0, "old")
    with open_member(seeds, 2) as newest:
        seeds.start(0, 1)
        assert eventually(newest.read_all) == {"key": b"only on 0 and 2"}


def test_two_empty_disks_never_replace_the_third(seeds):  # noqa: F811
    seeds.kill(0, 1, 2)
    seeds.copy_disk(1, "mislaid")
    seeds.empty(0)
    seeds.empty(1)
    seeds.start(0, 1, 2)
    for index in range(3):
        eventually(lambda index=index: f"cannot resume: {seeds.addresses[2]}" in seeds.log(index))
    with pytest.raises(StoreUnavailable):
        seeds.store.read_all()

    seeds.kill(1)
    seeds.restore_disk(1, "mislaid")
    seeds.start(1)
    assert seeds.read(0) == {"key": b"first"}


def test_two_seeds_resume_when_the_third_machine_is_gone(seeds):  # noqa: F811
    seeds.kill(0, 1, 2)
    seeds.start(1, 2)
    assert seeds.read(1) == {"key": b"first"}


def test_only_the_token_opens_the_one_port(seeds, tmp_path):  # noqa: F811
    address = proxy_addresses(seeds.addresses)[0]
    sockets = [s for process in seeds.family(0) for s in process.net_connections()]
    assert [tuple(s.laddr) for s in sockets if s.status == "LISTEN"] == [address]
    assert (seeds.disk(0) / "etcd").stat().st_mode & 0o077 == 0

    (tmp_path / "other run").mkdir()
    write_credentials(tmp_path / "other run", "another token")
    ours, theirs = seeds.login, seed_login(tmp_path / "other run")

    def first_answer(certificate, service):
        context = Login(ours.ca_file, certificate).context()
        context.set_alpn_protocols([service])
        with (
            contextlib.suppress(ssl.SSLError, ConnectionError),
            socket.create_connection(address, timeout=60) as plain,
            context.wrap_socket(plain, server_hostname=ours.server_name) as connection,
        ):
            connection.sendall(b"GET /version HTTP/1.1\r\nHost: seed\r\n\r\n")
            return connection.recv(100)

    for service in ("http/1.1", "etcd-peer", "roll-call"):
        assert eventually(lambda service=service: first_answer(ours.cert_file, service))
        assert not first_answer(theirs.cert_file, service)
        assert not first_answer(None, service)


def test_history_is_compacted(seeds):  # noqa: F811
    def first_write_is_forgotten():
        seeds.write("pulse", b"beat")
        try:
            Gateway(seeds.urls, seeds.login).call("kv/range", {"key": b"any", "revision": 2}, 0.5)
        except StoreUnavailable as error:
            return "compacted" in str(error)

    assert eventually(first_write_is_forgotten)


def test_a_disk_is_not_started_in_another_seeds_place(seeds):  # noqa: F811
    seeds.kill(0)
    with pytest.raises(ConfigError, match="belongs to seed number 1"):
        open_member(seeds, 1, seeds.disk(0))


def test_a_port_in_use_is_named(unstarted):  # noqa: F811
    with (
        socket.create_server(proxy_addresses(unstarted.addresses)[0]),
        open_member(unstarted, 0) as member,
    ):
        assert eventually(lambda: "address already in use" in member.state)


@pytest.mark.parametrize(
    ("addresses", "message"),
    [
        (["a:7000", "b:7000"], "3 seeds"),
        (["a:7000", "a:7001", "b:7000"], "overlap"),
        (["a:7000", "b:7000", "c"], "not host:port"),
        (["a:7000", "b:7000", "c:70000"], "not host:port"),
    ],
)
def test_bad_seeds_are_refused(addresses, message):
    with pytest.raises(ConfigError, match=message):
        proxy_addresses(addresses)


def test_the_report_of_a_crash_gives_etcd_s_own_reason(tmp_path):
    (tmp_path / "disk").touch()
    etcd = EtcdProcess(etcd_or_skip(), tmp_path, 0)
    etcd.start([0], joining=False)
    try:
        assert "not a directory" in eventually(etcd.obituary)
    finally:
        etcd.stop()
