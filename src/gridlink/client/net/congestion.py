"""Notices that pieces queue on their way to the far holder, and then sends them more gently.

All ranks of a machine put at once, and each connection may begin with ten packets. Where those are
large, that overflows a slow link's queue, and a piece that is dropped whole waits 0.2 s for TCP to
send it again. See journal/separate-machines.md.
"""

import socket
import struct

_TCP_INFO = struct.Struct("68xI76xI8xQ")
"""The smoothed round trip and the least, in microseconds, and the bytes delivered in a second."""
_FAST, _TRIALS = 500e6, 4
"""A link is not judged before it has had so many pieces in which to show that it is fast."""
_QUEUED, _TIMES_THE_LEAST = 5000, 4
_WINDOW = 192 << 10
_MOST_WINDOWS = 8
"""In a piece. A longer one would lose more by its round trips."""


class Congestion:
    """Of one connection. A link that is found fast, or congested, stays so until it ends."""

    def __init__(self, sock: socket.socket) -> None:
        self._sock, self._seen, self._fast, self._pieces = sock, False, False, 0

    @property
    def is_judged(self) -> bool:
        return self._seen or self._fast

    def allows_file(self, size: int) -> bool:
        """Look at the link before a long piece is sent, and say whether that may go from its file.

        On a congested link it does not. A tunnel copies a file's pages anyway, and more slowly.
        """
        if not self.is_judged and self._queues():
            self._seen = True
            if size <= _MOST_WINDOWS * _WINDOW:  # Linux doubles what it is given.
                self._sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _WINDOW // 2)
        return not self._seen

    def _queues(self) -> bool:
        """On a fast link, or on one host, a late answer means only that the broker is busy."""
        sock, self._pieces = self._sock, self._pieces + 1
        try:
            info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            usual, least, rate = _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))
            self._fast = rate > _FAST or sock.getsockname()[0] == sock.getpeername()[0]
            late = usual > max(_QUEUED, _TIMES_THE_LEAST * least)
            return bool(late and self._pieces > _TRIALS and not self._fast)
        except OSError:  # It is broken, as sending will find.
            return False
