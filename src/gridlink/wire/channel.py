"""Messages over one non-blocking socket, after a greeting. `frame.h` gives a frame's layout."""

import hmac
import os
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from math import inf
from typing import Any

import msgspec
import numpy as np

from gridlink.wire import _sockets
from gridlink.wire.body import Body, Buffer, PartialBody, SharedFile
from gridlink.wire.messages import PROTOCOL, AnyMessage, Hello, Message
from gridlink.wire.reuse import is_unused

_MAX_HELLO, _MAX_MESSAGE, _MAX_BODY = 1 << 10, 64 << 20, 16 << 30
GREETING_SECONDS = 30
_FIRST_READ = 32 << 10
_SPARES = 3
_HEADER = struct.Struct("<IQ16s")
_HEAD, _pack, _unpack = _HEADER.size, _HEADER.pack, _HEADER.unpack_from
_NO_DIGEST = bytes(16)
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(AnyMessage).decode

Received = tuple[Any, Body | None]
Read = Callable[[memoryview], int]
"""As `recv_into`."""


class Refused(ConnectionError):
    """The other end broke the protocol."""


class Channel:
    """One thread may receive while another sends. Methods raise OSError when it is of no use."""

    BULK = inf
    """A body this long is worth handing the GIL round for."""
    SENDS_FILES = True

    def __init__(
        self, sock: socket.socket, expect: Hello | None = None, reuse: bool = False
    ) -> None:
        """With `reuse`, a body's memory serves again once nothing refers to it."""
        self.sock, self.number = sock, sock.fileno()
        self.gate = expect
        """Nothing is accepted until the other end has sent an equal greeting."""
        self.unsent: list[Any] = []
        self.landing: Callable[[Any, int], Buffer | None] | None = None
        """Given a message and its body's size, it may give the memory for that body."""
        self.patience = 0
        """Under TLS, the milliseconds for which `receive` waits for more of a body."""
        self.file: SharedFile | None = None
        """One that the other end has sent."""
        self.must_answer = False
        """Whether what was received calls for a flush, as a TLS handshake does."""
        self._spares: list[Buffer] | None = [] if reuse else None
        self._held = bytearray()
        """The start of a frame whose message is not whole."""
        self._partial: tuple[Message, PartialBody] | None = None
        self._awaited = 0

    def queue(self, message: Message, body: Body | None = None, /) -> None:
        text = _encode(message)
        if body is None:
            return self.unsent.append(_pack(len(text), 0, _NO_DIGEST) + text)
        head = _pack(len(text), size := len(body.data), body.digest) + text
        if body.source and size:
            file, start = body.source
            self.unsent += head, (file.descriptor, start, start + size, file)
        else:
            self.unsent += head, body.data

    def flush(self) -> bool:
        """Send what the socket takes. True if that was everything."""
        return _sockets.send(self.number, self.unsent)

    def native_sending(self) -> tuple[int, list[Any], Callable[[], bool]]:
        """Its descriptor, its unsent parts, and a `flush` that runs no Python code."""
        return self.number, self.unsent, partial(_sockets.send, self.number, self.unsent)

    def resume(self, data: bytes) -> list[Received]:
        """The messages in bytes that another reader has taken from the socket."""
        return self._split(data, _read_nothing)

    def receive(self, read: Read | None = None, /) -> list[Received]:
        """The messages that one look at the socket completes."""
        if self._partial:
            return self._read_body(read)
        data: Any = _read_by(read) if read else _sockets.receive(self.number)
        if not data:
            if data is None:
                return []
            raise ConnectionResetError("closed by the other end")
        if not (read or self._held or self.gate) and (end := len(data)) > _HEAD:
            length, size, digest = _unpack(data)
            if (start := _HEAD + length) + size == end:  # Just one frame, as is usual.
                try:
                    message = _decode(data[_HEAD:start])
                except Exception:
                    return self._split(data, read)
                if not size and digest == _NO_DIGEST:
                    return [(message, None)]
                if self._spares is not None:
                    body = Body(np.frombuffer(data, np.uint8, size, start).copy())
                    if body.digest == digest:
                        return [(message, body)]
        return self._split(data, read)

    def _split(self, data: Any, read: Read | None) -> list[Received]:
        if held := self._held:
            held += data
            data = held
        found: list[Received] = []
        at, end = 0, len(data)
        while end - at >= _HEAD:
            length, size, digest = _unpack(data, at)
            if self.gate or length > _MAX_MESSAGE or size > _MAX_BODY:
                self._check_limits(length, size)
            if (start := at + _HEAD) + length > end:
                break
            try:
                message = _decode(data[start : (at := start + length)])
            except Exception as error:
                raise Refused(f"a malformed message: {error}") from None
            if self.gate:
                _authenticate(self.gate, message)
                self.gate = None
            elif size or digest != _NO_DIGEST:
                first = memoryview(data[at : (at := min(end, at + size))])
                body = Body(self._memory_for(message, size), digest)
                self._partial = message, PartialBody(body, first)
                try:
                    found += self._read_body(read)
                except ConnectionResetError:  # The next look finds the end again.
                    break
            else:
                found.append((message, None))
        if held:
            del held[:at]
        elif at < end:
            held += data[at:]
        return found

    def send_file(self, message: Message, file: SharedFile) -> None:
        """Send a Unix socket's first message, and a file with it."""
        self.queue(message)
        socket.send_fds(self.sock, [self.unsent.pop()], [file.descriptor], socket.MSG_NOSIGNAL)

    def receive_file(self) -> list[Received]:
        """As `receive`, but keeps a file that comes over a Unix socket."""
        if self.sock.family != socket.AF_UNIX or self.file is not None:
            return self.receive()
        return self.receive(self._read_with_file)

    def is_between_frames(self) -> bool:
        """Whether the socket's next bytes begin a frame, so that another reader could take over."""
        return not (self._held or self._partial)

    def ciphers(self) -> list[Any]:
        """What that reader must read and write through, if anything."""
        return []

    def give_up_sending(self) -> None:
        """Nothing may follow half a frame. Reading finds the end, after the other's last words."""
        self.unsent.clear()
        with suppress(OSError):
            self.sock.shutdown(socket.SHUT_WR)

    def close(self) -> None:
        self.number, self.file = -1, None
        self.sock.close()
        self.unsent.clear()

    def _check_limits(self, length: int, size: int) -> None:
        if not self.gate:
            raise Refused(f"a message of {length} bytes with a body of {size} is over the limit")
        if length > _MAX_HELLO or size:
            raise Refused("no greeting")

    def _memory_for(self, message: Message, size: int) -> Buffer:
        if self.landing and (memory := self.landing(message, size)) is not None:
            return memory
        spares = self._spares or []
        for at in range(len(spares)):
            if len(spares[at]) == size and is_unused(spares, at):
                return spares[at]
        try:
            memory = np.empty(size, np.uint8)
        except MemoryError:
            raise Refused(f"no memory for a body of {size} bytes") from None
        if self._spares is not None:
            self._spares = [memory, *spares[: _SPARES - 1]]
        return memory

    def _read_body(self, read: Read | None) -> list[Received]:
        assert self._partial is not None
        message, begun = self._partial
        if begun.rest:
            begun.fill(read or self._read)
            self._await(0 if read else len(begun.rest))  # TLS may have some of it already.
            if begun.rest:
                return []
        if not begun.is_sound():
            raise Refused("a body does not match its digest")
        self._partial = None
        return [(message, begun.body)]

    def _await(self, lacking: int) -> None:
        """As `await_rest` in frame.h, which says why."""
        if lacking:
            lacking = min(lacking, self.sock.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) // 4)
        if lacking != self._awaited:
            self._awaited = lacking
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, lacking)

    def _read(self, view: memoryview) -> int:
        return self.sock.recv_into(view, 0, socket.MSG_DONTWAIT)

    def _read_with_file(self, view: memoryview) -> int:
        data, descriptors, _, _ = socket.recv_fds(self.sock, len(view), 1)
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)
            file = SharedFile(descriptor)
            self.file = self.file or file
        view[: len(data)] = data
        return len(data)


def _read_nothing(_: memoryview) -> int:
    raise BlockingIOError


def _read_by(read: Read) -> bytearray | None:
    data = bytearray(_FIRST_READ)
    try:
        return data[: read(memoryview(data))]
    except BlockingIOError:
        return None


def _authenticate(expect: Hello, hello: Message) -> None:
    if not isinstance(hello, Hello):
        raise Refused("no greeting")
    if not hmac.compare_digest(hello.token.encode(), expect.token.encode()):
        raise Refused("the wrong token")
    if hello.protocol != PROTOCOL or hello.callee != expect.callee:
        raise Refused(f"a greeting for {hello.callee!r} in protocol {hello.protocol}")
    if hello.run and expect.run and hello.run != expect.run:
        raise Refused("a greeting for another run")
