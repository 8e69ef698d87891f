"""Messages over one non-blocking socket: framing, limits and authentication.

A frame is a header (the lengths of the message and of the body, and the body's digest), the
message in MessagePack, and the body.
"""

import hmac
import os
import socket
import struct
from collections import deque
from itertools import islice
from typing import Any

import msgspec
import numpy as np
from xxhash import xxh3_128, xxh3_128_digest

from gridlink.wire.body import Body, Buffer
from gridlink.wire.messages import PROTOCOL, AnyMessage, Hello, Message

MAX_HELLO = 1 << 10
MAX_MESSAGE = 64 << 20
MAX_BODY = 16 << 30

_HEADER = struct.Struct("<IQ16s")
_NO_DIGEST = bytes(16)
_READ = 32 << 10
_STRIDE = 512 << 10
"""A long body is hashed in strides that are still in the processor's cache."""

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(AnyMessage).decode

Received = tuple[Any, Body | None]


class Refused(ConnectionError):
    """The other end broke the protocol."""


class Channel:
    """Methods raise OSError when the connection is of no more use."""

    def __init__(self, sock: socket.socket, expect: Hello | None = None) -> None:
        """With `expect`, nothing is accepted until the other end has sent an equal greeting."""
        self.sock = sock
        self.expect = expect
        self.descriptor: int | None = None
        """A file descriptor that came with the greeting. Whoever takes it closes it."""
        self.unsent: deque[Any] = deque()
        self.lacking = 0
        """Bytes still to come of the body being read."""
        self._unread = bytearray()
        self._message: Message | None = None
        self._body = Body(np.empty(0, np.uint8), _NO_DIGEST)
        self._hash = xxh3_128()

    def queue(self, message: Message, body: Body | None = None) -> None:
        text = _encode(message)
        if body is None:
            self.unsent.append(_HEADER.pack(len(text), 0, _NO_DIGEST) + text)
        else:
            self.unsent.append(_HEADER.pack(len(text), len(body.data), body.digest) + text)
            self.unsent.append(body.data)

    def greet(self, hello: Hello, descriptor: int) -> None:
        """Send the greeting over a Unix socket, and a file descriptor with it."""
        self.queue(hello)
        socket.send_fds(self.sock, [self.unsent.popleft()], [descriptor], socket.MSG_NOSIGNAL)

    def flush(self) -> bool:
        """Send what the socket takes. True if that was everything."""
        unsent = self.unsent
        while unsent:
            try:
                sent = self.sock.sendmsg(islice(unsent, 512), (), socket.MSG_NOSIGNAL)
            except BlockingIOError:
                return False
            while unsent and sent >= len(unsent[0]):
                sent -= len(unsent.popleft())
            if sent:
                unsent[0] = memoryview(unsent[0])[sent:]
        return True

    def receive(self) -> list[Received]:
        """The messages that one look at the socket completes."""
        try:
            if self.lacking:
                return self._continue_body()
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
                self._begin_body(message, size, digest, np.frombuffer(data, np.uint8)[at:])
                return found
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

    def _begin_body(self, message: Message, size: int, digest: bytes, start: Buffer) -> None:
        try:
            data = np.empty(size, np.uint8)
        except MemoryError:
            raise Refused(f"no memory for a body of {size} bytes") from None
        data[: len(start)] = start
        self._message, self._body = message, Body(data, digest)
        self._hash.reset()
        self._hash.update(start)  # type: ignore[arg-type]
        self.lacking = size - len(start)

    def _continue_body(self) -> list[Received]:
        body = self._body
        view = body.data.data
        while self.lacking:
            at = len(view) - self.lacking
            count = self.sock.recv_into(view[at : at + _STRIDE])
            if not count:
                raise ConnectionResetError("closed by the other end")
            self._hash.update(view[at : at + count])
            self.lacking -= count
        if self._hash.digest() != body.digest:
            raise Refused("a body does not match its digest")
        self._body = Body(body.data[:0].copy(), _NO_DIGEST)
        return [(self._message, body)]
