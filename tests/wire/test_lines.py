"""The native steps of a line and of a digest writer, and their threads."""

import errno
import os
import select
import socket
import threading

import msgspec
import pytest
from msgspec.structs import replace

from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.channel import Refused
from gridlink.wire.lines import Grant, Lines
from tests.harness import PATIENCE
from tests.simulator.lines import frame_of, messages_in

PIECE = Body.of(bytes(range(256)) * 9)
ENTRY = b"\x93\xa1x"


def put(time, ticket=7, piece=PIECE, **changes):
    call = m.Put("out", time, 4096, 9000, len(piece.data), piece.digest, [(1, 2, 1 << 40)] * 20)
    return replace(call, **{"commits": True, "shard": "s", "epoch": 3, "ticket": ticket} | changes)


class Holder:
    def __init__(self, writes=False, first=10):
        self.bell = os.eventfd(0)
        self.lines, self.taken, self.passed = Lines(self.bell), [], []
        self.lines.room = lambda: 1 << 30
        self.writer = self.lines.writer(4096, lambda: None) if writes else None
        self.line = self.lines.open(self._take, self.passed.append, self.writer)
        self.line.grant(Grant(put(first), m.Stored(0), 2, 10, ENTRY * writes))
        self.lines.take_in()

    def _take(self, call, body):
        self.taken.append((call, body and body.data.tobytes()))

    def feed(self, received=b""):
        return list(messages_in(self.line.native.feed(received)))

    def call(self, call, piece=PIECE):
        return self.feed(frame_of(call, piece))

    def write(self, error=0):
        *_, record = self.writer.begin(1.0)
        self.writer.end(len(record), error)
        return entries_of(record)

    def await_bell(self):
        (bell := select.poll()).register(self.bell, select.POLLIN)
        assert bell.poll(1000 * PATIENCE)
        os.eventfd_read(self.bell)
        self.lines.take_in()


def entries_of(record):
    text = record[20 : 20 + int.from_bytes(record[:4], "little")]
    assert Body.of(text).digest == record[4:20]
    return msgspec.msgpack.decode(text)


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
        *(put(10, **change) for change in ({"commits": False}, {"offered": True}, {"slot": -1})),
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


@pytest.mark.parametrize("at", [3, 11, -1], ids=["length", "size", "piece"])
def test_a_damaged_frame_ends_the_line(at):
    holder, frame = Holder(), bytearray(frame_of(put(10), PIECE))
    frame[at] ^= 0x40
    assert holder.feed(bytes(frame)) == holder.call(put(10)) == []
    holder.await_bell()
    assert [type(found) for found in holder.passed] == [Refused] and not holder.taken


def test_an_answer_waits_for_a_write_that_succeeds():
    holder = Holder(writes=True)
    assert holder.call(put(10)) == [] and holder.writer.begin(1.0) is None
    holder.writer.resume(-1, b"", 1 << 20)
    assert holder.write(errno.EIO) == [["x", 10, PIECE.digest[:8]]]
    assert holder.feed() == [] and holder.writer.error == errno.EIO
    holder.writer.add(b"\x01"), holder.writer.resume(-1, b"", 1 << 20)
    assert holder.write() == [1] and holder.feed() == [m.Stored(7)]


@pytest.mark.parametrize("next_file", [False, True])
def test_the_digest_is_written_while_the_piece_lands_and_again_in_a_next_file(next_file):
    holder, frame = Holder(writes=True), frame_of(put(10), PIECE)
    holder.writer.resume(-1, b"", 1 << 20)
    holder.feed(frame[:-1]), holder.write()
    if next_file:
        holder.writer.pause(False), holder.writer.resume(-1, b"", 1 << 20)
        assert holder.feed(frame[-1:]) == [] and holder.write() == [["x", 10, PIECE.digest[:8]]]
    assert holder.feed(b"" if next_file else frame[-1:]) == [m.Stored(7)]


@pytest.mark.parametrize(
    ("fault", "is_taken_over"),
    [(0, False), (errno.ENOENT, False), (errno.ENOENT, True), (errno.EBADF, False)],
)
def test_a_writer_s_thread_serves_a_socket_and_a_file(tmp_path, fault, is_taken_over):
    holder, path, long = Holder(writes=True), tmp_path / "log", Body.of(os.urandom(5 << 20))
    writer, (ours, theirs) = holder.writer, socket.socketpair()
    path.touch()
    with ours, theirs, path.open("rb" if fault == errno.EBADF else "wb") as file:
        writer.resume(file.fileno(), bytes(path), 1 << 20)
        holder.line.native.connect(ours.fileno(), writer.epoll)
        if is_taken_over:
            path.chmod(0o400)
        elif fault == errno.ENOENT:
            path.rename(tmp_path / "moved"), path.touch()
        (thread := threading.Thread(target=writer.run, daemon=True)).start()
        theirs.settimeout(PATIENCE)
        theirs.sendall(frame_of(put(10, piece=long), long))
        if fault:
            holder.await_bell()
        else:
            assert list(messages_in(theirs.recv(100))) == [m.Stored(7)]
            assert entries_of(path.read_bytes()) == [["x", 10, long.digest[:8]]]
        theirs.shutdown(socket.SHUT_WR)
        while not holder.line.ended:
            holder.await_bell()
        holder.lines.dismiss(writer), thread.join(PATIENCE), ours.close()
        assert writer.error == fault and theirs.recv(100) == b"" and not thread.is_alive()
    assert holder.taken == [(put(10, piece=long), long.data.tobytes())]
