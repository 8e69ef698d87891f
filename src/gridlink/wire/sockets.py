"""Opening sockets. An address is `host:port`, or `@name` for a Unix socket of this host."""

import os
import socket
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from math import inf

SILENCE = 4
"""Seconds after which the kernel gives up on a machine that answers nothing.

On an idle connection one lost probe is enough. A frozen process counts only once more is sent to
it than its kernel will take in.
"""
_LAST_ACK = struct.Struct("56xI")
"""`tcpi_last_ack_recv` of Linux's `struct tcp_info`, in milliseconds."""
_RECEIVED = struct.Struct("52xI72xQ")
"""Its `tcpi_last_data_recv`, likewise, and `tcpi_bytes_received`."""
_SENT = struct.Struct("24xI92xQ16xI")
"""Its `tcpi_unacked`, `tcpi_bytes_acked` and `tcpi_notsent_bytes`."""
_GREETING = 8 << 10
"""No more bytes than these come on a connection that is made only to break again."""


def listen(address: str) -> socket.socket:
    family, target = _resolve(address)
    sock = socket.create_server(target, family=family, backlog=4096)
    sock.setblocking(False)
    return sock


@contextmanager
def listening_locally(address: str) -> Iterator[socket.socket]:
    """A Unix socket, whose queue may hold another user's call when it is closed."""
    sock = listen(address)
    try:
        yield sock
    finally:
        _close_aside(sock)


def is_listening(address: str) -> bool:
    """Whether a process of this user has that Unix socket."""
    with suppress(OSError), dial(address):
        return True
    return False


def dial(address: str, watchful: bool = True) -> socket.socket:
    """Begin to connect. A failure may be raised here, or when the socket is first used."""
    family, target = _resolve(address)
    sock = socket.socket(family, socket.SOCK_STREAM)
    try:
        _prepare(sock, watchful)
        if family == socket.AF_UNIX:
            sock.connect(target)
            _require_own(sock)
        else:
            with suppress(BlockingIOError):
                sock.connect(target)
    except OSError:
        sock.close()
        raise
    return sock


def accept(listener: socket.socket, watchful: bool = True) -> socket.socket:
    sock, _ = listener.accept()
    if sock.family == socket.AF_UNIX:
        _require_own(sock)
    _prepare(sock, watchful)
    return sock


def probe_rarely(sock: socket.socket, seconds: int) -> None:
    """Linux counts its timeout from the last packet heard, so that must leave room for probes."""
    idle = min(max(seconds, SILENCE - 1), 32767)  # Linux refuses more.
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, idle)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, (idle + SILENCE) * 1000)


def outlast(sock: socket.socket, seconds: float) -> None:
    milliseconds = int(min(1000 * (seconds + 2 * SILENCE), 2**31 - 1))
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, milliseconds)


def silence(sock: socket.socket) -> float:
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_ACK.size)
    return float(_LAST_ACK.unpack(info)[0] / 1000)


def quiet(sock: socket.socket) -> float:
    """Seconds since the network last brought data."""
    if sock.family == socket.AF_UNIX:
        return inf
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _RECEIVED.size)
    milliseconds, received = _RECEIVED.unpack(info)
    return float(milliseconds / 1000 if received > _GREETING else inf)


def sent(sock: socket.socket) -> tuple[int, bool]:
    """How many bytes the other machine has acknowledged, and whether more are on their way."""
    if sock.family == socket.AF_UNIX:
        return 0, False
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _SENT.size)
    in_flight, acknowledged, unsent = _SENT.unpack(info)
    return acknowledged, bool(in_flight or unsent)


def address_of(sock: socket.socket) -> str:
    host, port = sock.getsockname()[:2]
    return f"{host}:{port}"


def numeric(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return socket.gethostbyname(host), int(port)


def peer_of(sock: socket.socket) -> tuple[int, int]:
    """The process and the user at the other end of a Unix socket."""
    process, user, _ = struct.unpack(
        "iII", sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
    )
    return process, user


def _require_own(sock: socket.socket) -> None:
    """An abstract socket has no permissions, and carries the token and descriptors."""
    if peer_of(sock)[1] != os.geteuid():
        _close_aside(sock)
        raise ConnectionRefusedError("another user has the other end")


def _close_aside(sock: socket.socket) -> None:
    """Descriptors that were sent to it close with it, and by SO_LINGER may block for ever."""
    with suppress(OSError):
        sock.shutdown(socket.SHUT_RDWR)
    threading.Thread(target=os.close, args=[sock.detach()], name="close", daemon=True).start()


def _resolve(address: str) -> tuple[socket.AddressFamily, str | tuple[str, int]]:
    if address.startswith("@"):
        return socket.AF_UNIX, "\0" + address[1:]
    host, _, port = address.rpartition(":")
    return socket.AF_INET, (host, int(port))


def _prepare(sock: socket.socket, watchful: bool) -> None:
    sock.setblocking(False)
    if sock.family == socket.AF_UNIX:
        return
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # Traffic comes in bursts between long silences, which a pacing algorithm such as BBR slows.
    with suppress(PermissionError):  # A site may allow only its own.
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    if watchful:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, SILENCE - 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, SILENCE * 1000)
