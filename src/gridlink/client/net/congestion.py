"""Notices that pieces queue on their way to the far holder, and then sends them more gently.

All ranks of a machine put at once, and each connection may begin with ten packets. Where those are
large, that overflows a slow link's queue, and a piece that is dropped whole waits 0.2 s for TCP to
send it again. See journal/separate-machines.md.
"""

import socket
import struct
from contextlib import suppress

from gridlink.wire.body import Body

_ROUND_TRIPS = struct.Struct("68xI76xI")
"""Of Linux's `tcp_info`: the smoothed one and the least, in microseconds."""
_QUEUED, _TIMES_THE_LEAST = 5000, 4
_WINDOW = 192 << 10
_MOST_WINDOWS = 8
"""In a piece. A longer one would lose more by its round trips."""


class Congestion:
    """Of one connection. Once it has been seen, it counts until the connection ends."""

    def __init__(self, sock: socket.socket) -> None:
        self._sock, self.seen = sock, False

    def adapt(self, piece: Body) -> None:
        """Before a long piece is sent."""
        if not self.seen and self._queues():
            self.seen = True
            if len(piece.data) <= _MOST_WINDOWS * _WINDOW:  # Linux doubles what it is given.
                self._sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _WINDOW // 2)
        if self.seen:
            del piece.source  # A tunnel copies a file's pages anyway, and more slowly.

    def _queues(self) -> bool:
        """On one host, a slow answer means a busy processor."""
        sock = self._sock
        with suppress(OSError):  # It is broken, as sending will find.
            info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _ROUND_TRIPS.size)
            usual, least = _ROUND_TRIPS.unpack(info)
            if usual > max(_QUEUED, _TIMES_THE_LEAST * least):
                return bool(sock.getsockname()[0] != sock.getpeername()[0])
        return False
