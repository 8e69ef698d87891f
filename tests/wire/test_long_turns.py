"""A flood of messages must not keep a broker from its heartbeats."""

import socket
from itertools import count, pairwise
from unittest.mock import Mock

import pytest

from gridlink.broker.net import connection, poller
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


@pytest.mark.parametrize("as_actions", [False, True])
def test_a_turn_of_many_short_callbacks_gives_signs_of_life(monkeypatch, as_actions):
    """As when every launcher of a large job reports at once. A brief turn gives none."""
    now, signs, turns = [0.0], [], Poller(0)
    monkeypatch.setattr(poller, "time", Mock(monotonic=lambda: now[0]))
    turns.amid_long_turn = lambda: signs.append(now[0])

    def callback(*_):
        now[0] += 0.01

    def take_turn(callbacks):
        for _ in range(callbacks if as_actions else 0):
            turns.soon(callback)
        turns._take_turns([] if as_actions else [(Mock(deliver=callback), None)] * callbacks)

    take_turn(10)
    assert not signs
    take_turn(256)
    assert max(b - a for a, b in pairwise([0.1, *signs, now[0]])) < 0.25
