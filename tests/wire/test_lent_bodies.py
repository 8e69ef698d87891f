"""A broker reads long bodies alike, whether or not the socket is lent to a native thread."""

import socket
import struct
import threading
import time
from queue import Queue
from types import SimpleNamespace

import numpy as np
import pytest

from gridlink.broker.net.connection import Connection
from gridlink.broker.net.line_threads import LineThreads
from gridlink.broker.net.poller import Poller
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.channel import Channel

LONG = 3 << 20


@pytest.fixture(params=["lent", "not lent"])
def broker(monkeypatch, request):
    monkeypatch.setattr("signal.set_wakeup_fd", lambda _: None)
    poller, heard = Poller(threads=2), Queue()
    owner = SimpleNamespace(
        poller=poller,
        line_threads=LineThreads(poller),
        inbox=None,
        channel_of=Channel,
        heard=heard,
        redeliver=lambda peer, message, body: heard.put((message, body)),
        closed=lambda connection: heard.put("closed"),
    )
    with socket.create_server(("127.0.0.1", 0)) as listener:
        owner.other_end = socket.create_connection(listener.getsockname(), timeout=30)
        owner.sock = listener.accept()[0]
    owner.sock.setblocking(False)
    owner.connection = Connection(owner, owner.sock, None)
    if request.param == "lent":
        assert owner.connection.lend(None)
    thread = threading.Thread(target=poller.run)
    thread.start()
    yield owner
    poller.call(poller.stop)
    thread.join()
    owner.other_end.close()


def frame(ticket, size):
    data = np.random.default_rng(ticket).integers(0, 256, size, np.uint8)
    with socket.socket() as sock:
        channel = Channel(sock)
        channel.queue(m.Okay(ticket), Body(data))
        return b"".join(map(bytes, channel.unsent)), data


def until(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.005)


def half_sent(broker):
    sent, data = frame(1, LONG)
    broker.other_end.sendall(sent[: LONG // 2])
    until(lambda: broker.sock.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT) > 1)
    return sent[LONG // 2 :], data


def test_long_and_short_bodies_come_whole_and_in_order(broker):
    frames = [frame(k, size) for k, size in enumerate([LONG, 10, 200_000, LONG, LONG, 140_000])]
    broker.other_end.sendall(b"".join(sent for sent, _ in frames))
    for ticket, (_, data) in enumerate(frames):
        message, body = broker.heard.get(timeout=30)
        assert message.ticket == ticket and np.array_equal(body.data, data)


def test_a_lent_socket_still_sends(broker):
    rest, data = half_sent(broker)
    broker.poller.call(lambda: broker.connection.send(m.Okay(7)))
    assert broker.other_end.recv(100)
    broker.other_end.sendall(rest)
    assert np.array_equal(broker.heard.get(timeout=30)[1].data, data)


@pytest.mark.parametrize("fault", ["spoilt", "ended", "reset"])
def test_a_body_that_is_not_whole_is_never_delivered(broker, fault):
    rest, _ = half_sent(broker)
    if fault == "spoilt":
        broker.other_end.sendall(bytes(len(rest)))
    else:
        linger = struct.pack("ii", fault == "reset", 0)
        broker.other_end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        broker.other_end.close()
    assert broker.heard.get(timeout=30) == "closed"
    until(lambda: broker.sock.fileno() < 0)


def test_a_connection_closes_though_its_sender_is_frozen_in_a_body(broker):
    half_sent(broker)
    broker.poller.call(broker.connection.close)
    assert broker.heard.get(timeout=30) == "closed"
    until(lambda: broker.sock.fileno() < 0)
    assert broker.heard.empty()


@pytest.mark.parametrize("broker", ["not lent"], indirect=True)
@pytest.mark.parametrize("has_read", [False, True])
def test_another_thread_lends_a_socket_as_the_main_one_reads_it(broker, has_read, monkeypatch):
    connection, lock, lender = broker.connection, threading.Lock(), threading.current_thread()
    stopped, goes_on = threading.Event(), threading.Event()

    def stop():
        stopped.set()
        goes_on.wait(30)

    class Reading:
        def __enter__(self):
            if threading.current_thread() is not lender and not has_read:
                stop()
            elif lock.locked():
                goes_on.set()
            lock.acquire()

        def __exit__(self, *_):
            lock.release()

    def split(*arguments, real=Channel._split):
        stop()
        return real(*arguments)

    def receive(channel, real=Channel.receive):
        lines_at_reads.append(connection._line)
        return real(channel)

    connection._reading, lines_at_reads = Reading(), []
    monkeypatch.setattr(Channel, "_split", split)
    monkeypatch.setattr(Channel, "receive", receive)
    sent, data = frame(1, LONG)
    broker.other_end.sendall(sent[:1000])
    assert stopped.wait(30)
    broker.poller.call(lambda: connection.lend(None))
    goes_on.set()
    broker.other_end.sendall(sent[1000:])
    assert np.array_equal(broker.heard.get(timeout=30)[1].data, data)
    assert bool(connection._line) != has_read and not any(lines_at_reads)
