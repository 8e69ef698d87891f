"""A broker's end of a real connection."""

import asyncio
import errno
import logging
import os
import socket
from collections.abc import Callable
from pathlib import Path
from typing import Any, Protocol

from gridlink.broker.switchboard import Switchboard
from gridlink.wire import segment, sockets
from gridlink.wire.body import Body
from gridlink.wire.channel import LONG_BODY, Channel, Received, Refused
from gridlink.wire.messages import Hello, Message

log = logging.getLogger(__name__)

_GREETING_SECONDS = 30


class Owner(Protocol):
    loop: asyncio.AbstractEventLoop
    switchboard: Switchboard
    channel_of: Callable[..., Channel]

    def redeliver(self, peer: Any, message: Message, body: Body | None) -> None: ...

    def closed(self, connection: "Connection") -> None: ...


class Connection:
    __slots__ = (
        *("_board", "_channel", "_descriptor", "_lent", "_owner", "_writing"),
        *("closed", "segment", "silent_for"),
    )

    def __init__(self, owner: Owner, sock: socket.socket | None, expect: Hello | None) -> None:
        """Without a socket, it stands for a dial that failed at once."""
        self._owner, self._board = owner, owner.switchboard
        self.closed = False
        self.segment: segment.Segment | None = None
        self.silent_for = 0.0
        self._writing = self._lent = False
        self._channel = channel = owner.channel_of(sock or socket.socket(), expect)
        self._descriptor = channel.number
        channel.leave_bodies(self._board.left_from)
        if sock is None:
            self.close()
            return
        self._board.add(self._descriptor, self)
        if expect:
            owner.loop.call_later(_GREETING_SECONDS, self._require_greeting)

    def send(self, message: Message, body: Body | None = None) -> None:
        """Messages that one turn sends go out in one system call."""
        if not self.closed:
            if not self._channel.unsent:
                self._board.flush_soon(self)
            self._channel.queue(message, body)

    def flush(self) -> None:
        if self.closed:
            return
        try:
            writing = not self._channel.flush()
        except OSError as error:
            return self._fail(error, read_first=True)
        if writing is not self._writing:
            self._writing = writing
            self._watch()

    def read(self) -> bool:
        """Take what has come. True if the rest of a middling body is left for `look`."""
        channel = self._channel
        if self._lent:
            return False
        if not channel.left_from <= channel.lacking < LONG_BODY:
            self.take(self.look() if channel.gate is None else self._look_for_greeting())
            if channel.must_answer:
                self.flush()
        if channel.lacking < channel.left_from or self.closed:
            return False
        if channel.lacking >= LONG_BODY:
            self._lent = True
            self._watch()
            future = self._owner.loop.run_in_executor(self._board.readers, channel.await_body)
            future.add_done_callback(self._returned)
        return not self._lent

    def look(self) -> list[Received] | OSError:
        """For any thread, while the loop waits."""
        try:
            return self._channel.receive()
        except OSError as error:
            return error

    def take(self, outcome: list[Received] | OSError) -> None:
        if isinstance(outcome, OSError):
            return self._fail(outcome)
        for message, body in outcome:
            if not self.closed:
                self._owner.redeliver(self, message, body)

    def close(self) -> None:
        if self.closed:
            return
        self.closed, self.segment = True, None
        self._board.remove(self._descriptor)
        if not self._lent:
            self._channel.close()
        self._owner.loop.call_soon(self._owner.closed, self)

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
        if self._channel.gate is not None:
            self.close()

    def _look_for_greeting(self) -> list[Received] | OSError:
        channel = self._channel
        try:
            received = channel.receive_greeting()
            if channel.gate is None and channel.descriptor is not None:
                self.segment = segment.adopt(channel.descriptor)
                os.close(channel.descriptor)
                channel.descriptor = None
        except (OSError, ValueError) as error:
            return error if isinstance(error, OSError) else Refused(f"a bad segment: {error}")
        return received

    def _watch(self) -> None:
        self._board.watch(self._descriptor, not self._lent, self._writing)

    def _returned(self, future: "asyncio.Future[list[Received]]") -> None:
        self._lent = False
        error = future.exception()
        if self.closed:
            self._channel.close()
        elif error:
            self._fail(error)
        else:
            self._watch()
            self.take(future.result())

    def _fail(self, error: BaseException, read_first: bool = False) -> None:
        """A rank's last words may still be unread when a send to it fails."""
        if read_first and not self._lent:
            while (received := self.look()) and not isinstance(received, OSError):
                self.take(received)
        if isinstance(error, Refused):
            log.warning("closed a connection that sent %s", error)
        elif isinstance(error, OSError) and error.errno == errno.ETIMEDOUT:
            self.silent_for = sockets.SILENCE
        self.close()
