"""The courier itself, and the connections that it borrows."""

import errno
import os
import socket
import struct
from collections import deque
from collections.abc import Callable
from functools import partial
from itertools import count
from select import epoll
from typing import NamedTuple

import msgspec

from gridlink.wire.body import SharedFile
from gridlink.wire.channel import Refused
from gridlink.wire.courier import _native
from gridlink.wire.courier._native import withdraw as withdraw
from gridlink.wire.messages import Message, Noted
from gridlink.wire.segment import Segment

Item = object
"""What the courier has been given. It is withdrawn, at the latest, when nothing refers to it."""
Action = Callable[[], object]
_RUNG, _RETURNED, _UNSENT, DUE, _KINDS = 1, 2, 4, 8, 32
_COMMITTED = 0
"""The news of a lane that `take_commits` has found."""
MOST_BYTES = 64 << 20
"""The most that the courier reads for one bundle, or lands for one read. It has one thread, and
the broker's turns may have to wait for its step."""
_HEADER = struct.Struct("<I24x")

encode = msgspec.msgpack.Encoder().encode


def beginning_of(message: Message) -> bytes:
    """The bytes with which every message of its kind begins."""
    return encode(message)[:1] + encode(type(message).__name__)


class Counts(NamedTuple):
    rings: int
    sent: int
    landed: int


class Courier:
    def __init__(self) -> None:
        self.bell = SharedFile(os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK))
        """Readable when there is news that cannot wait."""
        self._nudge = SharedFile(os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK))
        self.item = _native.courier(epoll(), self.bell, self._nudge, beginning_of(Noted("", 0)))
        self._tokens = count()
        self._unheard: deque[int] = deque()
        self._listeners: dict[int, Callable[[int], object]] = {}

    @property
    def counts(self) -> Counts:
        return Counts(*_native.counts(self.item))

    def run(self) -> None:
        """A thread's whole life."""
        _native.step(self.item, True)

    def step(self) -> bool:
        """In place of a thread. True if it has found anything to read."""
        return _native.step(self.item, False)

    def nudge(self) -> None:
        """Have it look at its orders and watches, after a change that no ring will show it."""
        os.eventfd_write(self._nudge.descriptor, 1)

    def take_in(self) -> None:
        """At the start of each of the broker's turns. After an error, the next call goes on."""
        self._unheard += _native.news(self.item)
        self._tell_listeners()

    def take_commits(self) -> None:
        """Have every rank's new commits taken in. Otherwise they wait until one has a batch."""
        if tokens := _native.committed(self.item):
            self._unheard += (token * _KINDS + _COMMITTED for token in tokens)
            self._tell_listeners()

    def _tell_listeners(self) -> None:
        unheard = self._unheard
        while unheard:
            news = unheard.popleft()
            if listener := self._listeners.get(news // _KINDS):
                listener(news % _KINDS)

    def listen(self, listener: Callable[[int], object]) -> int:
        """A token, for items whose news is to go to this listener."""
        self._listeners[token := next(self._tokens)] = listener
        return token

    def forget(self, token: int) -> None:
        self._listeners.pop(token, None)


class Lane:
    """A connection on which the courier may send, and which it may read, between frames."""

    def __init__(self, courier: Courier, sock: socket.socket, read: Action, flush: Action) -> None:
        """Its connection is told when to read it again, and when to send and to call `lend`."""
        self._courier, self._read, self._flush = courier, read, flush
        self._token = courier.listen(self._hear)
        self.item = _native.lane(courier.item, self._token, sock)
        self._doorbell: bytes | None = None
        self._committed: Action = int
        self.is_lent = self.sends = False
        self.allow_sending = partial(_native.allow_sending, self.item)
        """Gives the bytes that the courier has yet to send, which must go first."""

    @property
    def is_wanted(self) -> bool:
        return self._doorbell is not None and not self.is_lent

    def expect_bundles(self) -> None:
        if self._doorbell is None:
            self._doorbell = b""
            self._flush()

    def carry_bundles(self) -> Item:
        if not self.sends:
            self.sends = True
            self._flush()
        return self.item

    def put_off(self, doorbell: Message, segment: Segment, batch: int, committed: Action) -> None:
        """Take the rank's doorbells and alarms. `committed` is called by `take_commits`, which
        the rank brings about once it has made `batch` further commits."""
        text = encode(doorbell)
        self._doorbell, self._committed = _HEADER.pack(len(text)) + text, committed
        _native.follow_commits(self.item, segment.memory, batch)
        self._flush()

    def ignore_rings(self) -> None:
        self._committed = int
        _native.follow_commits(self.item, None, 0)

    def lend(self) -> None:
        _native.lend(self.item, self._doorbell)
        self.is_lent = True

    def take_back(self) -> None:
        """Raises OSError if it has failed meanwhile."""
        try:
            _native.lend(self.item, None)
        except OSError as error:
            if error.errno == errno.EBADMSG:
                raise Refused("a body does not match its digest") from None
            raise
        self.is_lent = False

    def close(self) -> None:
        """Before its socket is closed."""
        withdraw(self.item)
        self._courier.forget(self._token)
        self._doorbell = None
        self._committed = self._read = self._flush = int

    def _hear(self, news: int) -> None:
        if news & _RETURNED:
            self._read()
        if news & _UNSENT:
            self._flush()
        if news & _RUNG:
            self._courier.take_commits()
        if news == _COMMITTED:
            self._committed()
