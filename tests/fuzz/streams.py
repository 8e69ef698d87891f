"""Spoilt bytes on a connection, plain or under TLS, arriving in pieces of any size.

The reader may only deliver what was sent, or raise OSError. Anything else would stop a broker.
"""

import logging
import select
import socket
import ssl
import threading
import time
from contextlib import closing, contextmanager, suppress
from functools import partial
from queue import Queue
from types import SimpleNamespace

from msgspec import msgpack

from gridlink.broker.net.connection import Connection
from gridlink.broker.net.line_threads import LineThreads
from gridlink.broker.net.poller import Poller
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.certificate import derive
from gridlink.wire.channel import Channel
from gridlink.wire.lines import Grant
from gridlink.wire.tls import Tls
from tests.fuzz.mutations import spoil_bytes, spoil_encoded
from tests.fuzz.senseless import invent, kinds
from tests.harness import PATIENCE
from tests.support.strangers import framed

HELLO = m.Hello(m.PROTOCOL, "the token of these cases", "")
_SIZES = (0, 1, 40, 16_360, 32_740, 65_536, 200_000, 1_100_000)
_BOMBS = [
    first + last
    for first in (
        b"",
        *(b"\x93" + msgpack.encode(k.__struct_config__.tag) for k in (m.Ping, m.Put)),
    )
    for last in (b"\x91" * 50_000, b"\xdd\x7f\xff\xff\xff", b"\xdf\x7f\xff\xff\xff")
]
"""Very deep lists, and promises of very long ones."""


def _conversation(dice):
    """Some bodies, and the frames that carry them after a greeting."""
    bodies = [dice.randbytes(dice.choice(_SIZES)) for _ in range(dice.randrange(1, 5))]
    return bodies, [framed(HELLO), *(framed(m.Packet(t), body) for t, body in enumerate(bodies))]


def _spoil_one(dice, parts):
    """Mostly near the start of a part, where its header is."""
    at = dice.randrange(len(parts))
    others = spoil_bytes(dice, parts[at], dice.choice((8, 60, None))), parts[at] * 2, parts[at]
    return [*parts[:at], dice.choices(others, (8, 1, 1))[0], *parts[at + 1 :]]


class _Callee:
    """A channel that is called as epoll would call it, and what it has delivered."""

    def __init__(self, dice, caller, channel):
        self._dice, self.caller, self._channel = dice, caller, channel
        self.found = []

    def feed(self, data):
        view = memoryview(data)
        while view:
            view = view[self.caller.send(view[: self._dice.choice((1, 7, 500, 30_000))]) :]
            while self._look(0):
                pass

    def finish(self):
        """Never returns: the end of the connection must be noticed."""
        self.caller.shutdown(socket.SHUT_WR)
        while self._look(PATIENCE):
            pass
        raise AssertionError("the end never came")

    def answer(self):
        while self._channel.sock in select.select([self._channel.sock, self.caller], [], [])[0]:
            self._look(0)
        return self.caller.recv(1 << 16)

    def _look(self, timeout):
        if ready := select.select([self._channel.sock], [], [], timeout)[0]:
            self.found += self._channel.receive()
            if self._channel.must_answer:
                self._channel.flush()
        return ready

    def bodies(self):
        return [bytes(body.data) if body else b"" for _, body in self.found]


def _accept(listener, caller):
    """Another test's broker may still be dialling a port that is now this one."""
    while (found := listener.accept())[1] != caller.getsockname():
        found[0].close()
    found[0].setblocking(False)
    return found[0]


@contextmanager
def _called(dice, listener, make):
    with socket.create_connection(listener.getsockname(), PATIENCE) as caller:
        caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock = _accept(listener, caller)
        with closing(make(sock, HELLO, dice.random() < 0.5)) as channel, suppress(OSError):
            yield _Callee(dice, caller, channel)


def _verdict(callee, bodies, is_sound):
    """Messages have no digest, so only a body is sure to be one that was sent."""
    assert set(callee.bodies()) <= {b"", *bodies}, "a body that was never sent"
    assert callee.bodies() == bodies or not is_sound, "sound frames were lost"
    return "accepted" if callee.bodies() == bodies else "refused"


def has_shaken_hands(session):
    with suppress(ssl.SSLWantReadError):
        session.do_handshake()
        return True
    return False


def frames(folder):
    listener = socket.create_server(("127.0.0.1", 0))

    def case(dice):
        bodies, sound = _conversation(dice)
        sent = _spoil_one(dice, sound)
        with _called(dice, listener, Channel) as callee:
            callee.feed(b"".join(sent))
            callee.finish()
        return _verdict(callee, bodies, sent == sound)

    return case


def lent_frames(folder):
    """As a broker reads them: on a line that has a grant. It may hang up at any time."""
    logging.disable()
    listener, poller, heard = socket.create_server(("127.0.0.1", 0)), Poller(threads=2), Queue()
    owner = SimpleNamespace(poller=poller, line_threads=LineThreads(poller), inbox=None)
    owner.channel_of = Channel
    owner.redeliver = lambda _, message, body: heard.put(bytes(body.data) if body else b"")
    owner.closed = lambda _: heard.put(None)
    lines = owner.line_threads.lines
    lines.room = lambda: 1 << 20
    threading.Thread(target=poller.run, daemon=True).start()

    def lent(sock):
        connection = Connection(owner, sock, None)
        line = connection.lend(partial(owner.redeliver, None))
        line.grant(Grant(m.Put("out", 0), None, 2, stride=1))
        return connection

    def case(dice):
        bodies = _conversation(dice)[0]
        puts = (m.Put("out", t, 0, digest=Body.of(b).digest) for t, b in enumerate(bodies))
        sound = list(map(framed, puts, bodies))
        sent, made = _spoil_one(dice, sound), Queue()
        data, hangs_up = memoryview(b"".join(sent)), dice.random() < 0.2
        last = dice.randrange(len(data) + 1) if hangs_up else len(data)
        with socket.create_connection(listener.getsockname(), PATIENCE) as caller:
            sock = _accept(listener, caller)
            poller.call(lambda: made.put(lent(sock)))
            with suppress(OSError):
                for at in range(0, last, step := dice.choice((5000, 70_000, 1 << 22))):
                    caller.sendall(data[at : min(at + step, last)])
                poller.call(made.get().close) if hangs_up else caller.shutdown(socket.SHUT_WR)
            found = list(iter(heard.get, None))
            while sock.fileno() >= 0:  # The cage ends a case in which it never is.
                time.sleep(0.001)
        assert not lines._lines and heard.empty(), "something outlived its connection"
        return _verdict(
            SimpleNamespace(bodies=lambda: found), bodies, sent == sound and not hangs_up
        )

    return case


def messages(folder):
    """Every kind, with one value or some bytes spoilt. What is delivered can be sent on."""
    listener, every_kind = socket.create_server(("127.0.0.1", 0)), kinds()

    def case(dice):
        spoil = dice.choice((spoil_bytes, spoil_encoded, spoil_encoded))
        sound = msgpack.encode(invent(dice, dice.choice(every_kind), ("out", "x")))
        text = spoil(dice, sound) if dice.random() < 0.9 else dice.choice(_BOMBS)
        with _called(dice, listener, Channel) as callee:
            callee.feed(framed(HELLO) + framed(text))
            callee.finish()
        for message, _ in callee.found:
            msgpack.decode(msgpack.encode(message), type=m.AnyMessage)
        return "accepted" if callee.found else "refused"

    return case


def tls_records(folder):
    """The damage is to one flight of the handshake, to a record, or to a frame within records."""
    (key := folder / "tls.pem").write_bytes(derive(HELLO.token, "wire", "run.gridlink.invalid"))
    tls, listener = Tls(key), socket.create_server(("127.0.0.1", 0))
    context = ssl.create_default_context(cafile=key)
    context.check_hostname = False
    context.load_cert_chain(key)

    def case(dice):
        bodies, sound = _conversation(dice)
        stage = dice.choice(("first flight", "second flight", "records", "records", "frames"))
        incoming, outgoing, changes = ssl.MemoryBIO(), ssl.MemoryBIO(), []
        session = context.wrap_bio(incoming, outgoing)

        def at(now, parts):
            sent = _spoil_one(dice, parts) if now == stage else parts
            changes.append(sent != parts)
            return sent

        with _called(dice, listener, tls.channel) as callee:
            has_shaken_hands(session)
            callee.feed(at("first flight", [outgoing.read()])[0])
            if any(changes):
                callee.finish()
            while not has_shaken_hands(session):
                incoming.write(callee.answer())
            records = at("second flight", [outgoing.read()])
            encrypted = []
            for frame in at("frames", sound):
                session.write(frame)
                encrypted.append(outgoing.read())
            if dice.random() < 0.3:
                with suppress(ssl.SSLWantReadError):
                    session.unwrap()
            callee.feed(b"".join(records + at("records", encrypted)))
            callee.feed(outgoing.read())
            callee.finish()
        if stage != "frames":
            sent = [(m.Packet(t), body) for t, body in enumerate(bodies)]
            found = list(
                zip((message for message, _ in callee.found), callee.bodies(), strict=True)
            )
            assert found == sent[: len(found)], "TLS let a change through"
        return _verdict(callee, bodies, not any(changes))

    return case


TARGETS = {
    "frames": frames,
    "lent-frames": lent_frames,
    "messages": messages,
    "tls-records": tls_records,
}
