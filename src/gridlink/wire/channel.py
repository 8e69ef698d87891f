"""Messages over one non-blocking socket, after a greeting. `_frames.c` has the framing."""

import hmac
import os
import socket
from contextlib import suppress
from functools import partial
from math import inf
from typing import Any, NoReturn

import msgspec

from gridlink.wire._frames import Frames
from gridlink.wire._frames import Refused as Refused
from gridlink.wire.body import Body, SharedFile
from gridlink.wire.messages import PROTOCOL, AnyMessage, Hello, Message

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(AnyMessage).decode

Received = tuple[Any, Body | None]


class Channel(Frames):
    __slots__ = ("file", "must_answer", "sock")
    BULK = inf
    """For a channel that cannot be lent: a body this long is worth handing the GIL round for."""

    def __init__(
        self, sock: socket.socket, expect: Hello | None = None, reuse: bool = False
    ) -> None:
        """With `expect`, nothing is accepted until the other end has sent an equal greeting."""
        gate = None if expect is None else partial(_authenticate, expect)
        super().__init__(sock.fileno(), _encode, _decode, gate, reuse)
        self.sock = sock
        self.file: SharedFile | None = None
        """One that the other end has sent."""
        self.must_answer = False
        """Whether what was received calls for a flush, as a TLS handshake does."""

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
        return not (self.held or self.lacking)

    def give_up_sending(self) -> None:
        """Nothing may follow half a frame. Reading finds the end, after the other's last words."""
        self.unsent.clear()
        with suppress(OSError):
            self.sock.shutdown(socket.SHUT_WR)

    def close(self) -> None:
        self.number, self.file = -1, None
        self.sock.close()
        self.unsent.clear()

    def raise_for(self, error: BaseException) -> NoReturn:
        """For the decoder's errors."""
        if not isinstance(error, Exception):
            raise error
        raise Refused(f"a malformed message: {error}")

    def _read_with_file(self, view: memoryview) -> int:
        data, descriptors, _, _ = socket.recv_fds(self.sock, len(view), 1)
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)
            file = SharedFile(descriptor)
            self.file = self.file or file
        view[: len(data)] = data
        return len(data)


def _authenticate(expect: Hello, hello: Message) -> None:
    if not isinstance(hello, Hello):
        raise Refused("no greeting")
    if not hmac.compare_digest(hello.token.encode(), expect.token.encode()):
        raise Refused("the wrong token")
    if hello.protocol != PROTOCOL or hello.callee != expect.callee:
        raise Refused(f"a greeting for {hello.callee!r} in protocol {hello.protocol}")
    if hello.run and expect.run and hello.run != expect.run:
        raise Refused("a greeting for another run")
