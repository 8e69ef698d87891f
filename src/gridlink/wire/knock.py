"""TCP channels without TLS. Each end shows that it has the token, and neither sends it.

Any user of a host may listen at a dead broker's port, and pass what comes on to a live broker. So
the caller's knock names the address that it has reached, and a callee answers only for its own.
That user may also hold a call until the broker is back at its address. So the answer names the
caller's address as the callee sees it: no two living connections have the same two ends.

The knock, the answer and the caller's reply each end with a proof of all that went before.
"""

import hmac
import itertools
import os
import socket
from collections.abc import Collection
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from gridlink.wire.body import Body
from gridlink.wire.channel import Channel, Received, Refused
from gridlink.wire.messages import Hello, Message

_MAGIC = b"\0gridlnk".ljust(128, b"\xff")
"""An `mpirun` may have a dead broker's port. It waits for a whole header, and refuses this one."""
_ADDRESS, _LIFE, _NONCE, _PROOF = 6, 16, 16, 32
_KNOCK = len(_MAGIC) + _ADDRESS + _NONCE + _PROOF
_ANSWERED = _KNOCK + _ADDRESS + _LIFE + _NONCE + _PROOF
_REPLIED = _ANSWERED + _PROOF

Address = tuple[str, int]

_events = itertools.count()
_first_heard: dict[bytes, int] = {}
"""For each callee's life that has seen this process under another address, when in `_events`."""


class CallAgain(Refused):
    """The callee may well be the true one, which a second call would prove."""


def new_life() -> bytes:
    """It stands for one listener, which has its port without a break."""
    return os.urandom(_LIFE)


def _packed(address: Address) -> bytes:
    return socket.inet_aton(address[0]) + address[1].to_bytes(2)


def _as_plain(channel: Channel) -> Channel:
    """Once the handshake is over, no message need pass through this file's methods."""
    channel.__class__ = Channel
    return channel


class _Handshake:
    def __init__(self, sock: socket.socket, token: str) -> None:
        self._sock, self._key = sock, token.encode()
        self.said = b""
        """By both ends, so far."""

    def say(self, words: bytes) -> None:
        """A new socket has room for it."""
        words += hmac.digest(self._key, self.said + words, "sha256")
        self.said += words
        self._sock.sendall(words, socket.MSG_NOSIGNAL)

    def hear(self, length: int) -> bool:
        """True once so many bytes have been said in all, and the last of them prove the rest."""
        with suppress(BlockingIOError):
            if not (data := self._sock.recv(length - len(self.said), socket.MSG_DONTWAIT)):
                raise ConnectionResetError("closed by the other end")
            self.said += data
        if not _MAGIC.startswith(self.said[: len(_MAGIC)]):
            raise Refused("no greeting")
        if len(self.said) < length:
            return False
        proof = hmac.digest(self._key, self.said[:-_PROOF], "sha256")
        if not hmac.compare_digest(self.said[-_PROOF:], proof):
            raise Refused("the wrong token")
        return True


class CallerChannel(Channel):
    def __init__(self, sock: socket.socket, token: str, reuse: bool = False) -> None:
        super().__init__(sock, None, reuse)
        self._handshake, self.trusted = _Handshake(sock, token), False
        self._dialled = next(_events)

    def queue(self, message: Message, body: Body | None = None, /) -> None:
        super().queue(replace(message, token="") if type(message) is Hello else message, body)

    def is_between_frames(self) -> bool:
        return self.trusted and super().is_between_frames()

    def flush(self) -> bool:
        """Messages wait for the answer. They count as sent: room in the socket is no help."""
        if self.trusted:
            self.must_answer = False
            return _as_plain(self).flush()
        if not self._handshake.said:
            try:
                callee = self.sock.getpeername()
            except OSError:
                return False  # It is connecting, or has failed to, which reading finds.
            self._handshake.say(_MAGIC + _packed(callee) + os.urandom(_NONCE))
        return True

    def receive(self, *read: Any) -> list[Received]:
        if self.trusted:
            return super().receive(*read)
        if not self._handshake.said:
            with suppress(BlockingIOError):
                self.sock.recv(1, socket.MSG_DONTWAIT)  # It raises why the connection has failed.
                raise Refused("bytes before it was greeted")
            return []
        if self._handshake.hear(_ANSWERED):
            self._refuse_relay()
            self._handshake.say(b"")
            self.trusted = self.must_answer = True
        return []

    def _refuse_relay(self) -> None:
        """A network that translates the caller's address looks like a relay. But a callee that
        answered before this call was made, and answers still, has left nobody its port between."""
        answer = self._handshake.said[_KNOCK:]
        seen, life = answer[:_ADDRESS], answer[_ADDRESS:][:_LIFE]
        is_direct = seen == _packed(self.sock.getsockname())
        if not is_direct and _first_heard.setdefault(life, next(_events)) > self._dialled:
            raise CallAgain("an answer for another address, which only a second call can prove")


class CalleeChannel(Channel):
    def __init__(
        self, sock: socket.socket, expect: Hello, aliases: Collection[Address], life: bytes
    ) -> None:
        """`aliases` are addresses that the network translates into this socket's."""
        super().__init__(sock, replace(expect, token=""))
        self._handshake, self._aliases = _Handshake(sock, expect.token), aliases
        self._life = life

    def receive(self, *read: Any) -> list[Received]:
        handshake = self._handshake
        if len(handshake.said) < _KNOCK:
            if handshake.hear(_KNOCK):
                self._answer()
            return []
        return _as_plain(self).receive(*read) if handshake.hear(_REPLIED) else []

    def _answer(self) -> None:
        reached = self._handshake.said[len(_MAGIC) :][:_ADDRESS]
        if reached not in map(_packed, [self.sock.getsockname(), *self._aliases]):
            raise Refused(
                "a greeting for another address. If the network translates addresses, give "
                "--advertise, or set network.tls = true"
            )
        self._handshake.say(_packed(self.sock.getpeername()) + self._life + os.urandom(_NONCE))
