"""A connection whose messages may also travel by a relay, and still arrive once and in order.

A relay may lose, delay or repeat anything. So each message has a number, the sender keeps it until
the other end is known to have it, and the receiver puts the numbers in order. The connection itself
carries whatever a relay does not, and when it closes, the detour is closed too.
"""

from collections.abc import Callable
from typing import Union

import msgspec

from gridlink.broker.freight import Parcel
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Env, Peer
from gridlink.wire.records import Holder
from gridlink.wire.segment import Segment

SMALL = 256 << 10
"""A longer body gains nothing from company, and goes by one hop."""
WINDOW = 16
"""The most messages that either end keeps."""

Stepwise = m.Pull | m.Cursors | m.Bundle
"""What two shards say to each other at every step. Nothing else is relayed."""

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Union[tuple(m.FromShard.__subclasses__())]).decode  # noqa: UP007


class Detour:
    """One end, as a `Peer`. The other end's `key` is the negative of this one's."""

    segment: Segment | None = None
    silent_for = 0.0

    def __init__(
        self,
        env: Env,
        peer: Peer,
        key: int,
        far: Holder,
        post: Callable[["Detour", Stepwise, Parcel], bool],
    ) -> None:
        """`post` hands a parcel to a relay, or says that there is none."""
        self._env, self._peer, self._post = env, peer, post
        self.key, self.far = key, far
        self._sent = self._received = 0
        self._unconfirmed: dict[int, tuple[bytes, Body | None]] = {}
        self._early: dict[int, tuple[bytes, Body | None]] = {}

    @property
    def closed(self) -> bool:
        return self._peer.closed

    def close(self) -> None:
        self._peer.close()

    def is_stopped(self) -> bool:
        return False

    def send(self, message: m.Message, body: Body | None = None) -> None:
        if self._peer.closed:
            return
        self._sent = number = self._sent + 1
        text = _encode(message)
        self._unconfirmed[number] = text, body
        data = body.data.data if body else None
        relayed = (
            isinstance(message, Stepwise)
            and len(self._unconfirmed) <= WINDOW
            and (data is None or len(data) <= SMALL)
            and self._post(self, message, Parcel(self.far.life, -self.key, number, text, data))
        )
        if not relayed:
            self.settle(number, arrived=False)

    def settle(self, number: int, arrived: bool) -> None:
        """A message that may not have arrived goes by one hop, with all others in doubt."""
        if arrived:
            self._unconfirmed.pop(number, None)
        elif number in self._unconfirmed:
            unconfirmed, self._unconfirmed = self._unconfirmed, {}
            for each, (text, body) in unconfirmed.items():
                self._peer.send(m.Numbered(each, text), body)

    def receive(self, number: int, text: bytes, body: Body | None) -> bool:
        """False if it is too early to keep. What comes by one hop never has a gap before it."""
        if number > self._received + WINDOW:
            return False
        if number > self._received:
            self._early[number] = text, body
        while self._received + 1 in self._early and not self._peer.closed:
            self._received += 1
            text, body = self._early.pop(self._received)
            self._env.redeliver(self, _decode(text), body)
        return True
