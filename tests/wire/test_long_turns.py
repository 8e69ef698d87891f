"""A flood on one connection must not keep a broker from its heartbeats."""

import socket
from itertools import count
from unittest.mock import Mock

from gridlink.broker.net import connection
from gridlink.broker.net.poller import Poller


def test_a_flood_makes_way_for_timers_and_keeps_its_order(monkeypatch):
    clock, seen = count(), []
    monkeypatch.setattr(connection, "monotonic", lambda: next(clock) / 100, raising=False)
    owner = Mock(poller=Poller(0), redeliver=lambda _, message, __: seen.append(message))
    ours, theirs = socket.socketpair()
    with ours, theirs:
        owner.channel_of.return_value = Mock(number=ours.fileno(), sock=ours)
        flooded = connection.Connection(owner, ours, None)
        flooded._received += [(k, None) for k in range(100)]
        owner.poller.later(0, lambda: seen.append("heartbeat"))
        flooded.deliver(False)
        while len(seen) < 101:
            owner.poller._take_turns([], float("inf"))
    assert seen.index("heartbeat") < 10
    assert [each for each in seen if each != "heartbeat"] == list(range(100))
