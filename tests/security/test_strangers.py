"""Bad bytes close their own connection, and harm nothing else."""

import os
import stat
from contextlib import ExitStack

import psutil
import pytest

from gridlink.config.fingerprint import fingerprint
from gridlink.wire import messages as m
from gridlink.wire.folder import local_address
from tests.support.stories import Pending, exchange, pair
from tests.support.strangers import connect, framed, listeners, nonsense, reply_to


@pytest.fixture
def live(story):
    run = story(pair(delivery="direct"), brokers=2)
    ocean, air = run.puppet("ocean"), run.link("air")
    exchange(ocean, air, 0, 10, 20)
    pids = {name: process.pid for name, process in run.broker_processes().items()}
    yield run, ocean, air
    exchange(ocean, air, 30, 40, 50)
    assert {name: process.pid for name, process in run.broker_processes().items()} == pids


def test_only_the_owner_can_read_the_token_and_only_loopback_is_listened_on(live):
    run, ocean, _ = live
    assert stat.S_IMODE(run.folder.token_file.stat().st_mode) == 0o600
    for pid in (ocean.pid, *(process.pid for process in run.broker_processes().values())):
        assert [host for host, _ in listeners(pid)] == ["127.0.0.1"]
        assert run.folder.token() not in " ".join(psutil.Process(pid).cmdline())
    assert not any(run.folder.token() in log.read_text() for log in run.dir.glob("logs/*"))


def test_a_broker_hangs_up_on_bad_bytes(live):
    run, _, _ = live
    for card in run.folder.cards():
        for address in (*listeners(card.pid), "\0" + local_address(card.life)[1:]):
            no_token = framed(m.Hello(m.PROTOCOL, "", "")) + framed(m.Stop(1))
            assert reply_to(address, no_token) == b""
            for name, data in nonsense(run.folder.token(), "").items():
                assert reply_to(address, data) == b"", name
        for name, data in nonsense("", "").items():
            assert reply_to(listeners(card.pid)[0], data, run.folder.token()) == b"", name


def test_a_rank_hangs_up_on_bad_bytes(live):
    run, ocean, air = live
    cases = nonsense("", "ocean/0/1")
    hello = framed(m.Hello(m.PROTOCOL, "", "ocean/0/1"))
    cases["a lane of noise"] = hello + framed(m.Lane(air.couplings["ocean"]), os.urandom(800))
    cases["a broker's message"] = hello + framed(m.Stop(1))
    (address,) = listeners(ocean.pid)
    tokens = None, run.folder.token()
    waits = [Pending(reply_to, address, data, token) for data in cases.values() for token in tokens]
    while not all(waiting.done() for waiting in waits):
        assert ocean.restart_time == 0
    assert [waiting.result() for waiting in waits] == [b""] * len(waits)


def test_well_formed_messages_that_make_no_sense_harm_nobody(live):
    run, _, _ = live
    hello = framed(m.Hello(m.PROTOCOL, "", ""))
    messages = [
        m.CommitCheckpoint(1, "nobody", 7, 1, 10),
        m.CommitCheckpoint(1, "ocean", 7, 1, 10),
        m.RegisterRank(1, "ocean", -1, "../..", 0, fingerprint(run.folder.manifest().run)),
        m.Shutdown(),
        m.Update(),
        m.Put("out", 30, slot=5, commits=True, shard="b0", epoch=1),
        m.Committed(shard="b0", epoch=1),
        m.Attach("nobody", 0, 1, 1, 0, {}, shard="b0", epoch=1),
        m.Attach("ocean", 0, 1, 1, 0, {}, shard="../nowhere", epoch=1),
        m.BlobData("b0", 1, b""),
        m.Cursors("b0", 1, "b9", 1, "air.ocean", 1, [1000], [1000], [True]),
        m.InstallSendTable("b0", 1, "b9", 1, "air.ocean", True),
    ]
    for card in run.folder.cards():
        for message in messages:
            with connect(listeners(card.pid)[0], run.folder.token()) as sock:
                sock.sendall(hello + framed(message) + framed(m.Ping()))
                sock.recv(1000)
    assert all(broker.state == "up" for broker in run.status().brokers)


def test_silent_and_half_sent_connections_hold_nobody_up(story):
    run = story(pair(delivery="direct"), brokers=2)
    ocean, air = run.puppet("ocean"), run.link("air")
    hello = framed(m.Hello(m.PROTOCOL, "", ""))
    half = hello + framed(m.Ping(), bytes(4 << 20))[:100_000]
    with ExitStack() as held:
        for address in listeners(ocean.pid) * 300:
            held.enter_context(connect(address))
        for card in run.folder.cards():
            (address,) = listeners(card.pid)
            for data in (b"", b"\0") * 10:
                held.enter_context(connect(address)).sendall(data)
            for data in (b"", b"\1", half) * 20:
                held.enter_context(connect(address, run.folder.token())).sendall(data)
        exchange(ocean, air, *range(0, 200, 10))
