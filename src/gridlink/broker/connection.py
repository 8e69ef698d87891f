"""A broker's end of a real connection."""

import asyncio
import errno
import logging
import os
import select
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Protocol

from gridlink.wire import segment, sockets
from gridlink.wire.body import Body
from gridlink.wire.channel import LONG_BODY, Channel, Received, Refused
from gridlink.wire.messages import Hello, Message

log = logging.getLogger(__name__)

_GREETING_SECONDS = 30


class Hangups:
    """Reads a broken socket to its end.

    uvloop calls a reader once when its socket has an error, and never again. If that call finds
    data before the error, as when a peer dies with bytes unread, the end would go unnoticed.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._epoll = select.epoll()
        self._readers: dict[int, Callable[[], None]] = {}
        loop.add_reader(self._epoll.fileno(), self._read)

    def watch(self, descriptor: int, read: Callable[[], None]) -> None:
        self._readers[descriptor] = read
        self._epoll.register(descriptor, select.EPOLLERR | select.EPOLLHUP)

    def forget(self, descriptor: int) -> None:
        if self._readers.pop(descriptor, None):
            self._epoll.unregister(descriptor)

    def _read(self) -> None:
        for descriptor, _ in self._epoll.poll(0):
            if read := self._readers.get(descriptor):
                read()


class Owner(Protocol):
    loop: asyncio.AbstractEventLoop
    hangups: Hangups
    readers: ThreadPoolExecutor
    channel_of: Callable[..., Channel]

    def redeliver(self, peer: Any, message: Message, body: Body | None) -> None: ...

    def flush_soon(self, connection: "Connection") -> None: ...

    def closed(self, connection: "Connection") -> None: ...


class Connection:
    def __init__(self, owner: Owner, sock: socket.socket | None, expect: Hello | None) -> None:
        """Without a socket, it stands for a dial that failed at once."""
        self._owner, self._loop = owner, owner.loop
        self.closed = False
        self.segment: segment.Segment | None = None
        self.silent_for = 0.0
        self._writing = self._lent = False
        self._channel = owner.channel_of(sock or socket.socket(), expect)
        self._descriptor = self._channel.sock.fileno()
        if sock is None:
            self.close()
            return
        self._loop.add_reader(self._descriptor, self._read)
        owner.hangups.watch(self._descriptor, self._read)
        if expect:
            self._loop.call_later(_GREETING_SECONDS, self._require_greeting)

    def send(self, message: Message, body: Body | None = None) -> None:
        """Messages that one turn of the loop sends go out in one system call."""
        if not self.closed:
            if not self._channel.unsent:
                self._owner.flush_soon(self)
            self._channel.queue(message, body)

    def flush(self) -> None:
        if self.closed:
            return
        try:
            drained = self._channel.flush()
        except OSError as error:
            return self._fail(error, read_first=True)
        if drained and self._writing:
            self._loop.remove_writer(self._descriptor)
        elif not drained and not self._writing:
            self._loop.add_writer(self._descriptor, self.flush)
        self._writing = not drained

    def close(self) -> None:
        if self.closed:
            return
        self.closed, self.segment = True, None
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._owner.hangups.forget(self._descriptor)
        if not self._lent:
            self._channel.close()
        self._loop.call_soon(self._owner.closed, self)

    def is_stopped(self) -> bool:
        sock = self._channel.sock
        if self.closed or sock.family != socket.AF_UNIX:
            return False
        try:
            stat = Path(f"/proc/{sockets.peer_of(sock)[0]}/stat").read_bytes()
        except OSError:
            return False
        return stat.rpartition(b") ")[2][:1] in (b"T", b"t")

    def _require_greeting(self) -> None:
        if self._channel.expect:
            self.close()

    def _read(self) -> None:
        if self._lent:
            return
        channel = self._channel
        try:
            received = channel.receive()
            if channel.descriptor is not None and not channel.expect:
                self.segment = segment.adopt(channel.descriptor)
                os.close(channel.descriptor)
                channel.descriptor = None
        except (OSError, ValueError) as error:
            return self._fail(error)
        self._deliver(received)
        if channel.must_answer:
            self.flush()
        if channel.lacking >= LONG_BODY and not self.closed:
            self._lent = True
            self._loop.remove_reader(self._descriptor)
            future = self._loop.run_in_executor(self._owner.readers, channel.await_body)
            future.add_done_callback(self._returned)

    def _deliver(self, received: list[Received]) -> None:
        for message, body in received:
            if not self.closed:
                self._owner.redeliver(self, message, body)

    def _returned(self, future: "asyncio.Future[list[Received]]") -> None:
        self._lent = False
        error = future.exception()
        if self.closed:
            self._channel.close()
        elif error:
            self._fail(error)
        else:
            self._loop.add_reader(self._descriptor, self._read)
            self._deliver(future.result())

    def _fail(self, error: BaseException, read_first: bool = False) -> None:
        """A rank's last words may still be unread when a send to it fails."""
        if read_first and not self._lent:
            try:
                while received := self._channel.receive():
                    self._deliver(received)
            except OSError:
                pass
        if isinstance(error, Refused):
            log.warning("closed a connection that sent %s", error)
        elif isinstance(error, OSError) and error.errno == errno.ETIMEDOUT:
            self.silent_for = float(sockets.SILENCE)
        self.close()
