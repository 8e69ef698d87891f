"""Serves all of a broker's connections in turns: read what has come, then send what that calls for.

The sockets have an epoll of their own, which is one reader to the event loop. A turn is then one
callback, and a socket with an error is read to its end: uvloop would call its reader only once.
"""

import asyncio
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from select import EPOLLIN, EPOLLOUT, epoll
from typing import TYPE_CHECKING

from gridlink.wire.channel import LONG_BODY, Received

if TYPE_CHECKING:
    from gridlink.broker.connection import Connection

log = logging.getLogger(__name__)

_MIDDLING_BODY = 192 << 10
_MOST_HANDS = 4
"""One core copies about 6 GB/s out of the kernel, so several read a turn's middling bodies."""


class Switchboard:
    def __init__(
        self, loop: asyncio.AbstractEventLoop, readers: ThreadPoolExecutor, cores: float
    ) -> None:
        self._loop, self.readers = loop, readers
        self._hands = max(1, min(_MOST_HANDS, int(cores)))
        self.left_from = _MIDDLING_BODY if self._hands > 1 else LONG_BODY
        self.connections: dict[int, Connection] = {}
        self._unflushed: list[Connection] = []
        self._actions: list[Callable[[], None]] = []
        self._ending = False
        """Whether the end of a turn is sure to come."""
        self._epoll = epoll()
        loop.add_reader(self._epoll.fileno(), self._turn)

    def add(self, descriptor: int, connection: "Connection") -> None:
        self.connections[descriptor] = connection
        self._epoll.register(descriptor, EPOLLIN)

    def watch(self, descriptor: int, reading: bool, writing: bool) -> None:
        self._epoll.modify(descriptor, reading * EPOLLIN | writing * EPOLLOUT)

    def remove(self, descriptor: int) -> None:
        if self.connections.pop(descriptor, None):
            self._epoll.unregister(descriptor)

    def soon(self, action: Callable[[], None]) -> None:
        """Run it when this turn's messages have been read."""
        self._actions.append(action)
        if not self._ending:
            self._end_soon()

    def flush_soon(self, connection: "Connection") -> None:
        self._unflushed.append(connection)
        if not self._ending:
            self._end_soon()

    def flush(self) -> None:
        while self._unflushed:
            unflushed, self._unflushed = self._unflushed, []
            for connection in unflushed:
                connection.flush()

    def _end_soon(self) -> None:
        self._ending = True
        self._loop.call_soon(self._end_turn)

    def _end_turn(self) -> None:
        self._ending = True
        if self._actions:
            actions, self._actions = self._actions, []
            for action in actions:
                try:
                    action()
                except Exception:
                    log.exception("a deferred action failed")
        self.flush()
        self._ending = False
        if self._actions:
            self._end_soon()

    def _turn(self) -> None:
        self._ending = True
        try:
            begun = []
            for descriptor, event in self._epoll.poll(0, 256):
                connection = self.connections.get(descriptor)
                if connection is None:
                    continue
                if event & EPOLLOUT:
                    self._unflushed.append(connection)
                if event != EPOLLOUT and connection.read():
                    begun.append(connection)
            if begun:
                self.flush()
                self._read_bodies([connection for connection in begun if not connection.closed])
        finally:
            self._end_turn()

    def _read_bodies(self, connections: list["Connection"]) -> None:
        queue = iter(connections)

        def read() -> list[tuple["Connection", list[Received] | OSError]]:
            return [(connection, connection.look()) for connection in queue]

        hands = min(self._hands, (len(connections) + 1) // 2)
        others = [self.readers.submit(read) for _ in range(hands - 1)]
        found = read()
        for other in others:
            found += [] if other.cancel() else other.result()
        for connection, outcome in found:
            connection.take(outcome)
