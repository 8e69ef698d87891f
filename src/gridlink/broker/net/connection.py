"""A broker's end of a real connection."""

import errno
import logging
import socket
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from math import inf
from select import EPOLLIN, EPOLLONESHOT, EPOLLOUT
from time import monotonic
from typing import Any, Protocol

from gridlink.broker.net.line_threads import LineThreads
from gridlink.broker.net.poller import Poller
from gridlink.wire import sockets
from gridlink.wire.body import Body, Buffer
from gridlink.wire.channel import GREETING_SECONDS, Channel, Received, Refused
from gridlink.wire.courier.core import Courier, Lane
from gridlink.wire.inbox import Inbox
from gridlink.wire.lines import Line, Taken
from gridlink.wire.messages import Bundle, Hello, Message, Okay, Put
from gridlink.wire.segment import Segment
from gridlink.wire.shared_memory import SharedMemory

log = logging.getLogger(__name__)

_TURN = 0.02
"""Seconds after which a connection's messages make way for others, such as heartbeats."""
_PATIENCE_MS = 1
"""A network thread waits so long for more of a body, rather than go round by the interpreter."""


class Owner(Protocol):
    courier: Courier
    poller: Poller
    line_threads: LineThreads
    inbox: Inbox
    channel_of: Callable[..., Channel]

    def redeliver(self, peer: Any, message: Message, body: Body | None) -> None: ...

    def closed(self, connection: "Connection") -> None: ...


class Connection:
    __slots__ = (
        "_lane",
        *("_channel", "_descriptor", "_network", "_owner", "_poller", "_queued", "_reading"),
        *("_received", "_sending", "_shared", "_watched", "closed", "segment", "silent_for"),
        *("_deferred", "_line", "hung_up"),
    )

    def __init__(self, owner: Owner, sock: socket.socket, expect: Hello | None) -> None:
        self._owner, self._poller = owner, owner.poller
        self.closed = self.hung_up = self._queued = self._deferred = False
        self.segment: Segment | None = None
        self.silent_for = 0.0
        self._lane: Lane | None = None
        self._channel = channel = owner.channel_of(sock, expect)
        self._descriptor, self._network = channel.number, channel.sock.family != socket.AF_UNIX
        self._shared = False
        """Whether any of several threads may read it."""
        self._reading, self._sending = threading.Lock(), threading.Lock()
        self._received: deque[Received | OSError] = deque()
        """In the order of their coming, whichever thread read them."""
        self._watched = EPOLLIN
        self._line: Line | None = None
        channel.landing = partial(_landing, owner.inbox)
        self._poller.add(self._descriptor, self)
        if expect:
            self._poller.later(GREETING_SECONDS, self._require_greeting)

    def send(self, message: Message, body: Body | None = None) -> None:
        if not self.closed:
            self._channel.queue(message, body)
            if not self._queued:
                self._queued = True
                self._poller.flush_soon(self)

    def lend(self, taken: Taken) -> Line | None:
        """The turn may be another thread's, while the main one reads this socket."""
        if self._line or self.closed or self._shared:
            return None
        threads = self._owner.line_threads
        with suppress(OSError), self._sending, self._reading:
            is_read = not self._received and self._channel.is_between_frames()
            if is_read and self._watched == EPOLLIN:  # or a frame may be half sent
                connection = self._descriptor, threads.reader(), *self._channel.ciphers()
                self._line = threads.lines.open(taken, self._pass, *connection)
                self._poller.watch(self._descriptor, EPOLLONESHOT, False)
        return self._line

    def _pass(self, found: Received | OSError) -> None:
        self._received.append(found)
        self._poller.soon(partial(self.deliver, self.closed))

    def read(self, events: int) -> bool:
        """True if there is something to send, or the socket is to be watched again."""
        channel = self._channel
        if events != EPOLLOUT:
            with self._reading:
                if self._line:
                    return False
                try:
                    if self._lane and self._lane.is_lent:
                        return True
                    if channel.gate is None:
                        self._received += channel.receive()
                    elif not self.closed:
                        self._received += self._receive_greeting()
                except OSError as error:
                    self._received.append(error)
        if self._shared:
            self._watched = 0
        elif self._lane and self._lane.is_wanted:
            return True
        return self._shared or channel.must_answer or events & EPOLLOUT != 0

    def deliver(self, unflushed: bool) -> None:
        received, until = self._received, monotonic() + _TURN
        while received and not self.closed:
            if isinstance(found := received.popleft(), OSError):
                self._fail(found)
            else:
                (message, body), line = found, self._line
                if body is not None and self._poller.threads and not (self._shared or line):
                    self._share_if_bulky(message, body)
                self._owner.redeliver(self, message, body)
                if line:
                    line.native.handled += 1
            if received and monotonic() > until:
                if not self._deferred:
                    self._deferred = True
                    self._poller.later(0, self._deliver_rest)
                break
        if unflushed:
            self._poller.flush_soon(self)

    def _deliver_rest(self) -> None:
        self._deferred = False
        self.deliver(False)

    def flush(self) -> None:
        self._queued, channel = False, self._channel
        with self._sending:
            if self.closed:
                return self._close_channel()
            if self._line:
                parts = channel.unsent[:]
                del channel.unsent[: len(parts)]
                return self._line.native.send(b"".join(parts))
            events = EPOLLIN
            try:
                events |= 0 if self._flush_channel() else EPOLLOUT
            except OSError as error:
                channel.give_up_sending()
                self._note_silence(error)
            if self._lane and self._leave_to_courier(self._lane):
                events = events & ~EPOLLIN or EPOLLONESHOT  # or a hang-up would make it spin
            if events != self._watched:
                self._watched = events
                with suppress(FileNotFoundError):  # It is being closed.
                    self._poller.watch(self._descriptor, events, self._shared)

    def lane(self) -> Lane | None:
        if self.closed or inf > self._channel.BULK:
            return None
        if self._lane is None:
            read = partial(self._poller.soon, self._take_from_courier)
            flush = partial(self._poller.flush_soon, self)
            self._lane = Lane(self._owner.courier, self._channel.sock, read, flush)
        return self._lane

    def _flush_channel(self) -> bool:
        """The courier may send only while this has nothing to."""
        channel, lane = self._channel, self._lane
        if not (lane and lane.sends):
            return channel.flush()
        if rest := lane.allow_sending(False):
            channel.unsent.insert(0, rest)
        lane.allow_sending(is_flushed := channel.flush())
        return is_flushed

    def _leave_to_courier(self, lane: Lane) -> bool:
        if lane.is_wanted:
            with self._reading, suppress(OSError):
                if not self._received and self._channel.is_between_frames():
                    lane.lend()
        return lane.is_lent

    def _take_from_courier(self) -> None:
        if self._lane and not self.closed:
            try:
                with self._reading:
                    self._lane.take_back()
            except OSError as error:
                return self._fail(error)
            self.deliver(self.read(EPOLLIN))

    def close(self) -> None:
        if not self.closed:
            if self._line:
                self._line.retire()
            self._poller.remove(self._descriptor, self._shared)
            self.closed, self.segment = True, None  # Any thread's flush may now close the socket.
            self._poller.flush_soon(self)
            self._poller.soon(partial(self._owner.closed, self))

    def probe_rarely(self, seconds: int) -> None:
        if self._network and not self.closed:
            sockets.probe_rarely(self._channel.sock, seconds)

    def outlast(self, seconds: float) -> None:
        if self._network and not self.closed:
            sockets.outlast(self._channel.sock, seconds)

    def silence(self) -> float:
        return sockets.silence(self._channel.sock) if self._network and not self.closed else inf

    def quiet(self) -> float:
        return inf if self.closed else sockets.quiet(self._channel.sock)

    def is_stopped(self) -> bool:
        if self.closed or self._network:
            return False
        try:
            with open(f"/proc/{sockets.peer_of(self._channel.sock)[0]}/stat", "rb", 0) as file:
                stat = file.read(256)
        except OSError:
            return False
        return stat.rpartition(b") ")[2][:1] in (b"T", b"t")

    def _close_channel(self) -> None:
        """A socket that is lent comes back once it is shut down, and is closed then."""
        if lane := self._lane:
            lane.close()
        with self._reading, suppress(OSError):
            if self._line and not self._line.ended:
                self._channel.sock.shutdown(socket.SHUT_RDWR)
            else:
                self._line = None
                self._channel.close()

    def _share_if_bulky(self, message: Message, body: Body) -> None:
        """Only pieces and bundles count, since they come again at every step."""
        channel = self._channel
        if len(body.data) >= channel.BULK and type(message) in (Put, Bundle) and self._network:
            with self._sending:
                self._shared, self._watched, channel.patience = True, EPOLLIN, _PATIENCE_MS
                self._poller.share(self._descriptor)
            self._poller.flush_soon(self)

    def _require_greeting(self) -> None:
        if self._channel.gate is not None:
            self.close()

    def _receive_greeting(self) -> list[Received]:
        """A rank of this machine brings its segment, and is given the inbox."""
        channel = self._channel
        received = channel.receive_file()
        if channel.gate is None and channel.file is not None:
            file, channel.file = channel.file, None
            try:
                self.segment = Segment(SharedMemory(file))
            except (OSError, ValueError) as error:
                raise Refused(f"a bad segment: {error}") from None
            channel.send_file(Okay(0), self._owner.inbox.memory.file)
        return received

    def _fail(self, error: OSError) -> None:
        if isinstance(error, Refused):
            log.warning("closed a connection that sent %s", error)
        elif isinstance(error, ConnectionError) and not self.closed:
            self.hung_up = True
        self._note_silence(error)
        self.close()

    def _note_silence(self, error: OSError) -> None:
        if error.errno == errno.ETIMEDOUT:
            self.silent_for = sockets.SILENCE


def _landing(inbox: Inbox, message: Message, size: int) -> Buffer | None:
    return inbox.lend(size) if type(message) is Bundle else None
