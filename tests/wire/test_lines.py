"""The native steps of a line, and its thread."""

import os
import select
import socket
import threading

import pytest
from msgspec.structs import replace

from gridlink.wire import messages as m
from gridlink.wire._lines import serve
from gridlink.wire.body import Body
from gridlink.wire.channel import Refused
from gridlink.wire.lines import Grant, Lines
from tests.harness import PATIENCE
from tests.simulator.lines import frame_of, messages_in

PIECE = Body.of(bytes(range(256)) * 9)


def put(time, ticket=7, piece=PIECE, **changes):
    call = m.Put("out", time, 4096, 9000, len(piece.data), piece.digest, [(1, 2, 1 << 40)] * 20)
    return replace(call, **{"commits": True, "shard": "s", "epoch": 3, "ticket": ticket} | changes)


class Holder:
    def __init__(self, first=10):
        self.bell = os.eventfd(0)
        self.lines, self.taken, self.passed = Lines(self.bell), [], []
        self.lines.room = lambda: 1 << 30
        self.line = self.lines.open(self._take, self.passed.append)
        self.line.grant(Grant(put(first), m.Stored(0), 1, 10))
        self.lines.take_in()

    def _take(self, call, body):
        self.taken.append((call, body and body.data.tobytes()))

    def feed(self, received=b""):
        return list(messages_in(self.line.native.feed(received)))

    def call(self, call, piece=PIECE):
        return self.feed(frame_of(call, piece))

    def await_bell(self):
        (bell := select.poll()).register(self.bell, select.POLLIN)
        assert bell.poll(1000 * PATIENCE)
        os.eventfd_read(self.bell)
        self.lines.take_in()


@pytest.mark.parametrize("number", [0, 127, 128, 255, 256, 1 << 16, 1 << 32, 1 << 61])
def test_puts_are_answered_in_order_and_taken_in_later(number):
    holder, calls = Holder(first=number), [put(number, number), put(number + 10, number + 1)]
    assert [holder.call(call) for call in calls] == [[m.Stored(number)], [m.Stored(number + 1)]]
    assert not holder.taken and not holder.lines.queue.rung
    holder.lines.take_in()
    assert holder.taken == [(call, PIECE.data.tobytes()) for call in calls]


def test_a_frame_may_come_byte_by_byte():
    holder, frames = Holder(), frame_of(put(10), PIECE) + frame_of(put(20, 8), PIECE)
    answers = [answer for byte in frames for answer in holder.feed(bytes([byte]))]
    assert answers == [m.Stored(7), m.Stored(8)]


@pytest.mark.parametrize(
    "call",
    [
        *(put(time) for time in (0, 11, 20)),
        *(put(10, **change) for change in ({"epoch": 4}, {"shard": "t"}, {"output": "ou"})),
        *(put(10, **change) for change in ({"commits": False}, {"slot": -1})),
        *(put(10, digest=digest) for digest in (b"", bytes(16))),
        m.Close(),
    ],
)
def test_any_other_frame_is_passed_and_no_call_overtakes_it(call):
    holder = Holder()
    assert holder.call(call) == holder.call(put(10)) == []
    holder.await_bell()
    assert [message for message, _ in holder.passed] == [call, put(10)]
    holder.line.native.handled += 2
    assert holder.call(put(10)) == [m.Stored(7)]


def test_a_put_needs_its_piece_and_room_for_it():
    assert Holder().call(put(10), None) == []
    holder = Holder()
    holder.lines.queue.room = len(PIECE.data) - 1
    assert [holder.call(put(10)), holder.call(put(20))] == [[m.Stored(7)], []]


def test_revoking_takes_in_what_was_answered_and_stops_a_piece_that_is_landing():
    holder, second = Holder(), frame_of(put(20), PIECE)
    holder.call(put(10)), holder.feed(second[:-1])
    holder.line.revoke()
    assert len(holder.taken) == 1 and holder.feed(second[-1:]) == []


def test_a_grant_without_a_stride_is_for_any_later_time():
    holder, like = Holder(), m.ConfirmLife("in", 50, shard="s", epoch=3, ticket=9)
    holder.line.grant(Grant(like, m.Okay(0)))
    answers = [holder.call(replace(like, time=time), None) for time in (90, 50, 49)]
    assert answers == [[m.Okay(9)], [m.Okay(9)], []]


def test_no_get_is_confirmed_past_the_horizon_of_its_grant():
    holder, like = Holder(), m.ConfirmLife("in", 50, shard="s", epoch=3, ticket=9)
    holder.line.grant(Grant(like, m.Okay(0), last=90))
    assert [holder.call(replace(like, time=time), None) for time in (90, 91)] == [[m.Okay(9)], []]


@pytest.mark.parametrize("at", [3, 11, -1], ids=["length", "size", "piece"])
def test_a_damaged_frame_ends_the_line(at):
    holder, frame = Holder(), bytearray(frame_of(put(10), PIECE))
    frame[at] ^= 0x40
    assert holder.feed(bytes(frame)) == holder.call(put(10)) == []
    holder.await_bell()
    assert [type(found) for found in holder.passed] == [Refused] and not holder.taken


def test_a_thread_serves_a_socket_until_it_ends():
    holder, long = Holder(), Body.of(os.urandom(5 << 20))
    lines, (ours, theirs) = select.epoll(), socket.socketpair()
    with ours, theirs:
        holder.line.native.connect(ours.fileno(), lines.fileno())
        threading.Thread(target=serve, args=(lines,), daemon=True).start()
        theirs.settimeout(PATIENCE)
        theirs.sendall(frame_of(put(10, piece=long), long))
        assert list(messages_in(theirs.recv(100))) == [m.Stored(7)]
        theirs.shutdown(socket.SHUT_WR)
        while not holder.line.ended:
            holder.await_bell()
    assert holder.taken == [(put(10, piece=long), long.data.tobytes())]
