"""What the kernel says of a long message that is still coming."""

import socket
from math import inf
from unittest.mock import Mock

from gridlink.client.net.poller import Connection
from gridlink.wire import messages as m
from gridlink.wire import sockets
from gridlink.wire.body import Body
from gridlink.wire.channel import Channel
from tests.harness import wait_until
from tests.support.stories import Pending, exchange, pair, put, read, table


def test_a_connection_knows_when_more_of_a_body_last_came():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        sender = socket.create_connection(listener.getsockname())
        receiver = sockets.accept(listener)
    with sender, receiver:
        frames = Channel(sender)
        frames.queue(m.Okay(1), Body.of(bytes(40_000)))
        data, handler = b"".join(frames.unsent), Mock()
        connection = Connection(Mock(), Channel(receiver), handler)
        assert connection.quiet() == inf
        sender.sendall(data[:20_000])
        wait_until(lambda: connection.read() or 2 < connection.quiet() < inf)
        sender.sendall(data[20_000:21_000])
        wait_until(lambda: connection.quiet() < 2)
        sender.sendall(data[21_000:])
        wait_until(lambda: connection.read() or handler.called)
        assert connection.quiet() == inf


def test_a_get_outwaits_lost_while_its_answer_keeps_coming(story, monkeypatch):
    run = story(table("timeouts", lost=3) + pair(delivery="bundled"))
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0), put(ocean, 10)
    monkeypatch.setattr(Connection, "quiet", lambda _: 0.0, raising=False)
    names = list(run.broker_processes())
    for name in names:
        run.pause_broker(name)
    try:
        get = Pending(read, air, 10).still_waits(7)
    finally:
        for name in names:
            run.resume_broker(name)
    get.result()
