"""Messages over one non-blocking socket: framing, limits and authentication.

A frame is a header (the lengths of the message and of the body, and the body's digest), the
message in MessagePack, and the body.
"""

import hmac
import os
import socket
import struct
from collections import deque
from dataclasses import dataclass
from typing import Any

import msgspec
from mypy_extensions import mypyc_attr
import numpy as np
from xxhash import xxh3_128, xxh3_128_digest

from gridlink.wire.body import Body, Buffer, SharedFile
from gridlink.wire.messages import PROTOCOL, AnyMessage, Hello, Message
from gridlink.wire.reuse import is_unused

MAX_HELLO = 1 << 10
MAX_MESSAGE = 64 << 20
MAX_BODY = 16 << 30
LONG_BODY = 1 << 20
"""A body this long is sent without a copy if it can be, and a broker reads it on a thread."""

_HEADER = struct.Struct("<IQ16s")
_NO_DIGEST = bytes(16)
_READ = 32 << 10
_SPARES = 3
_QUIETLY = int(socket.MSG_NOSIGNAL | socket.MSG_DONTWAIT)
_MORE = _QUIETLY | int(socket.MSG_MORE)
_PAUSE = struct.pack("ll", 0, 50_000)
_STRIDE = 1 << 20
"""A long body is hashed in strides that are still in the processor's cache."""

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(AnyMessage).decode

Received = tuple[Any, Body | None]


@mypyc_attr(native_class=False)
class Refused(ConnectionError):
    """The other end broke the protocol."""


@dataclass(slots=True)
class _Extent:
    file: SharedFile
    start: int
    end: int


class Channel:
    """Methods raise OSError when the connection is of no more use."""

    def __init__(
        self, sock: socket.socket, expect: Hello | None = None, reuse: bool = False
    ) -> None:
        """With `expect`, nothing is accepted until the other end has sent an equal greeting.

        With `reuse`, a long body's memory serves again once nothing refers to it.
        """
        self._spares: deque[Buffer] = deque(maxlen=_SPARES if reuse else 0)
        self.sock = sock
        self.expect = expect
        self.descriptor: int | None = None
        """A file descriptor that came with the greeting. Whoever takes it closes it."""
        self.unsent: deque[Any] = deque()
        self.must_answer = False
        """Whether what was received calls for a flush, as a TLS handshake does."""
        self.lacking = 0
        """Bytes still to come of the body being read."""
        self._unread = bytearray()
        self._partial: tuple[Message, Body, Any] | None = None
        """The message whose body is being read, the body, and its hash so far."""

    def queue(self, message: Message, body: Body | None = None) -> None:
        text = _encode(message)
        if body is None:
            return self.unsent.append(_HEADER.pack(len(text), 0, _NO_DIGEST) + text)
        size = len(body.data)
        self.unsent.append(_HEADER.pack(len(text), size, body.digest) + text)
        if body.source and size >= LONG_BODY:
            file, start = body.source
            self.unsent.append(_Extent(file, start, start + size))
        else:
            self.unsent.append(body.data)

    def greet(self, hello: Hello, descriptor: int) -> None:
        """Send the greeting over a Unix socket, and a file descriptor with it."""
        self.queue(hello)
        socket.send_fds(self.sock, [self.unsent.popleft()], [descriptor], socket.MSG_NOSIGNAL)

    def flush(self) -> bool:
        """Send what the socket takes. True if that was everything."""
        unsent = self.unsent
        try:
            while unsent:
                batch: list[Any] = []
                flags = _QUIETLY
                for item in unsent:
                    if type(item) is _Extent or len(batch) == 512:
                        flags = _MORE
                        break
                    batch.append(item)
                if not batch:
                    self._send_extent(unsent[0])
                    continue
                sent = self.sock.sendmsg(batch, (), flags)
                for item in batch:
                    if sent < len(item):
                        unsent[0] = memoryview(item)[sent:]
                        return False
                    sent -= len(unsent.popleft())
        except BlockingIOError:
            return False
        return True

    def _send_extent(self, extent: _Extent) -> None:
        size = extent.end - extent.start
        extent.start += os.sendfile(self.sock.fileno(), extent.file.descriptor, extent.start, size)
        if extent.start == extent.end:
            self.unsent.popleft()

    def receive(self) -> list[Received]:
        """The messages that one look at the socket completes."""
        try:
            if self._partial:
                return self._continue_body(*self._partial)
            data = self._first_read() if self.expect else self.sock.recv(_READ)
        except BlockingIOError:
            return []
        if not data:
            raise ConnectionResetError("closed by the other end")
        if self._unread:
            self._unread += data
            if len(self._unread) < _HEADER.size or self._too_short():
                return []
            data = bytes(self._unread)
            self._unread.clear()
        return self._split(data)

    def await_body(self) -> list[Received]:
        """Block until the body that is being read has come, or its sender pauses.

        Each stride is one system call, so threads that do this seldom compete for the interpreter.
        """
        assert self._partial
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, _PAUSE)
        self.sock.setblocking(True)
        try:
            return self._continue_body(*self._partial, socket.MSG_WAITALL)
        except BlockingIOError:
            return []
        finally:
            self.sock.setblocking(False)

    def close(self) -> None:
        self.sock.close()
        self.unsent.clear()
        if self.descriptor is not None:
            os.close(self.descriptor)
            self.descriptor = None

    def _first_read(self) -> bytes:
        if self.sock.family != socket.AF_UNIX or self.descriptor is not None:
            return self.sock.recv(_READ)
        data, descriptors, _, _ = socket.recv_fds(self.sock, _READ, 1)
        if descriptors:
            self.descriptor = descriptors.pop()
        for extra in descriptors:
            os.close(extra)
        return data

    def _too_short(self) -> bool:
        length, size, _ = _HEADER.unpack_from(self._unread)
        self._check_lengths(length, size)
        return bool(len(self._unread) < _HEADER.size + length)

    def _check_lengths(self, length: int, size: int) -> None:
        if self.expect and (length > MAX_HELLO or size):
            raise Refused("no greeting")
        if length > MAX_MESSAGE or size > MAX_BODY:
            raise Refused(f"a message of {length} bytes with a body of {size} is over the limit")

    def _split(self, data: bytes) -> list[Received]:
        found: list[Received] = []
        at, end = 0, len(data)
        while end - at >= _HEADER.size:
            length, size, digest = _HEADER.unpack_from(data, at)
            if self.expect or length > MAX_MESSAGE or size > MAX_BODY:
                self._check_lengths(length, size)
            start = at + _HEADER.size
            if start + length > end:
                break
            at = start + length
            try:
                message = _decode(data[start:at])
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                raise Refused(f"a malformed message: {error}") from None
            if self.expect:
                self._authenticate(message, self.expect)
            elif digest == _NO_DIGEST and not size:
                found.append((message, None))
            elif at + size <= end:
                content = data[at : at + size]
                at += size
                if xxh3_128_digest(content) != digest:
                    raise Refused("a body does not match its digest")
                found.append((message, Body(np.frombuffer(content, np.uint8), digest)))
            else:
                return found + self._begin_body(message, size, digest, memoryview(data)[at:])
        if at < end:
            self._unread += data[at:]
        return found

    def _authenticate(self, hello: Message, expect: Hello) -> None:
        if not isinstance(hello, Hello):
            raise Refused("no greeting")
        if not hmac.compare_digest(hello.token.encode(), expect.token.encode()):
            raise Refused("the wrong token")
        if hello.protocol != PROTOCOL or hello.callee != expect.callee:
            raise Refused(f"a greeting for {hello.callee!r} in protocol {hello.protocol}")
        self.expect = None

    def _begin_body(
        self, message: Message, size: int, digest: bytes, start: memoryview
    ) -> list[Received]:
        """A short body is read at once, if it has all arrived. A long one may go to a thread."""
        body = Body(self._memory(size), digest)
        body.data.data[: len(start)] = start
        self._partial = message, body, xxh3_128(start)
        self.lacking = size - len(start)
        if self.lacking >= LONG_BODY:
            return []
        try:
            return self._continue_body(*self._partial)
        except (BlockingIOError, ConnectionResetError):  # The next look finds an end again.
            return []

    def _memory(self, size: int) -> Buffer:
        spares = self._spares
        for at in range(len(spares)):
            if len(spares[at]) == size and is_unused(spares, at):
                return spares[at]
        try:
            memory = np.empty(size, np.uint8)
        except MemoryError:
            raise Refused(f"no memory for a body of {size} bytes") from None
        spares.append(memory)
        return memory

    def _continue_body(
        self, message: Message, body: Body, hashed: Any, flags: int = 0
    ) -> list[Received]:
        view = body.data.data
        while self.lacking:
            at = len(view) - self.lacking
            count = self.sock.recv_into(view[at : at + _STRIDE], 0, flags)
            if not count:
                raise ConnectionResetError("closed by the other end")
            hashed.update(view[at : at + count])
            self.lacking -= count
        if hashed.digest() != body.digest:
            raise Refused("a body does not match its digest")
        self._partial = None
        return [(message, body)]
