"""An attachment's connections, segment and messages, in the forms in which C takes them."""

import msgspec

from gridlink.client.native import _calls
from gridlink.client.net.poller import Connection
from gridlink.client.net.session import Session
from gridlink.client.net.waker import Waker
from gridlink.wire import messages as m
from gridlink.wire import segment as layout

_encode = msgspec.msgpack.Encoder().encode


def template(message: m.Message, *varying: str) -> tuple[bytes, ...]:
    """The message's bytes before, between and after these fields, which must be in their order."""
    text, names = _encode(message), message.__struct_fields__
    values = [_encode(getattr(message, name)) for name in names]
    parts = [text[: len(text) - sum(map(len, values))]]
    for name, value in zip(names, values, strict=True):
        if name in varying:
            parts.append(b"")
        else:
            parts[-1] += value
    assert varying == tuple(name for name in names if name in varying)
    return tuple(parts)


class Wire(_calls.Wire):
    def __init__(self, connection: Connection) -> None:
        assert connection.channel is not None
        self.connection, self.channel = connection, connection.channel
        self.descriptor, self.unsent, self.flush = self.channel.native_sending()
        self.cipher = next(iter(self.channel.ciphers()), None)

    def hand_back(self) -> None:
        """Let Python send what is left, and serve what has been read but was not expected."""
        if self.is_stuck:
            self.is_stuck = False
            self.connection.flush()
        if unused := self.take_unused():
            self.connection.read(unused)
        if self.cipher is not None:  # It may hold bytes that no poll would show.
            self.connection.read()


class Rank(_calls.Rank):
    """What the plans of one attachment share."""

    near: Wire
    far: Wire

    def __init__(
        self, session: Session, turns: _calls.Turns, times: _calls.Times, waker: Waker
    ) -> None:
        assert session.segment and session.holders
        self.session, self.segment = session, session.segment
        self.turns, self.times, self.system = turns, times, session.poller.simulator
        self.near, self.far = map(Wire, session.holders)
        expect = session.addressed(m.ExpectReads([], 0, []))
        self.expect_reads = template(expect, "inputs", "time", "times")
        self.expected_for = m.EXPECTED_FOR
        line = session.write_line
        self.write_line = written = Wire(line) if line and not line.closed else None
        self.answering = (self.far, written) if written else (self.far,)
        """The wires that the plans read themselves."""
        self.flying, self.waker, self.okay = [], waker.fileno(), template(m.Okay(0), "ticket")
        self.words, self.homes = self.segment.word_array(), self.segment.allocator.homes
        self.commits_word, self.freed_word = layout.COMMITS, layout.FREED
        self.throttled_word, self.pinned_word = layout.THROTTLED, layout.PINNED
        self.ring_from_word, self.awaited_word = layout.RING_FROM, layout.AWAITED
        self.slots, self.commit_ring, self.freed_ring = layout.rings()
